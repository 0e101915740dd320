# Finding the differences of a full

## Problem

A weekly full may cost 1% of the encoded table, and a re-baseline 1.5 times the encoded changes plus
1%, in both directions together. Scattered updates touch every chunk, so a digest per chunk alone
resends the table. Purged deletes leave nothing at the source to send.

## Options

Figures come from `FullSimulationTest`: 40,000 rows of random values, real formats. "Estimated"
options were rejected on arithmetic and not built.

| option | result |
| --- | --- |
| Digest per chunk only | 472 B for an unchanged 16.6 MB table; the whole table once every chunk has a change. Kept as the first step. |
| A hash per row (estimated) | 4 B a row is 1% of 400 B rows and 11% of 35 B rows, before any change is sent. |
| Subdividing on mismatch (estimated) | At 1% changed rows, about 7 levels of two 8 B digests: over 100 B per changed row, and 14 round trips. |
| Rateless IBLT over rows, alone | 13.5 B per purged row (54 kB for 63 kB of encoded deletes). An update costs about 30 B and its whole row: 1.27× the changes for one 100 B cell a row, 1.77× for one 20 B cell, 3.9× for one cell of four. Misses the target. |
| IBLT over cells (estimated) | Fixes wide updates, but a purged row costs 13 B per cell against about 15 B for its delete. |
| Timestamp holes, before the IBLT | The server names timestamp ranges in which its candidate is empty, so nothing is sent needlessly. One cell of four: 3.9× → 1.003×. No gain when clients choose timestamps. |
| Sequence-id probes, before the IBLT | With timestamps kept: one cell of four 3.9× → 1.03×; one 20 B cell 1.77× → 1.07×; one 100 B cell 1.27× → 1.06×. |

All three are used, in the order holes, probes, IBLT. Holes stay beside probes because they are exact
and outlive HBase's reset of sequence ids after five days.

## Details

- The first idea for sequence ids was a threshold from the lost watermark. It needs the greatest id
  per key range before the gap, across splits and merges, and it also selects the log that arrived
  after the gap. Probes need no state.
- The agent sends the symbols and the server decodes. The other way round, each purged row would also
  cost a 5 B removal.
- Symbols are 8 B: a 40-bit id and a 24-bit check, with no count. That is safe only because the
  chunk's digest decides what is stored.
- The first guess was that holes and the IBLT would suffice. The 3.9× case showed otherwise.
