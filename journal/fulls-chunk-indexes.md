# Fulls of millions of chunks

## Problem

An [audit](audit-storage-assumptions.md) found that 1.4 million chunks, or 24 TB of raw cells, fill a manifest's 256 MiB.
A 10 TB table that HBase compresses threefold has more. By reading, the progress log's checkpoint had the same limit and
was rewritten every 256 commits, and a server held several copies of every chunk, at an estimated 340 bytes each.

## Options

| option | verdict |
| --- | --- |
| Scale the chunk size | 50 TB would need chunks of 100 MB. Four workers and eight comparisons hold one each, decoded, which exceeds 2 GiB. |
| A denser manifest | Keys, names and checksums are most of its bytes, and the heap would not shrink. |
| Move consecutive chunks to an index document | Chosen. The state and the manifest grow with the key ranges, of 1 GiB of store files each. |

A range gets an index after 256 chunks and at its end. Readers open only the indexes of the rows that they read or divide.
The limit of 100 TB is on store files, because that size is known before the snapshots.

## Result

One run each with `-Xmx2g`, on a file store and a shared machine. The chunk records were generated, with keys of
32 bytes and no cells. All but the last five ranges were committed at once; those went through the coordinator.

| store files | raw cells | chunks | stored manifest | commit of a chunk | division into 256 MiB | live heap afterwards |
| --- | --- | --- | --- | --- | --- | --- |
| 10.7 TB | 50 TB | 3.0 million | 1.6 MB | 7 ms | 6.4 s | 59 MB |
| 100 TB | 300 TB | 17.9 million | 7.0 MB | 18 ms | 35 s | 210 MB |

## Left

No full or restore of that size ran. A failback's plan still lists one key range per chunk in one document, which by
calculation ends near 50 TB of raw cells.
