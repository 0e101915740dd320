# Encoding for the link

## Problem

Catch-up time is backlog ÷ (link − live log), so each link byte saved counts twice. The first run
format was columnar with zstd 9 on every stream.

## Method

16 MB of each generated shape, four regions, written in batches; ratio is encoded bytes ÷ WAL bytes,
with index and checksums. "Real" is 20,000 commits of a public Git history and 20,000 Debian package
records as JSON, which nothing was designed around. Every run was decoded and compared. Speeds are MB
of WAL per CPU second on a busy host and vary by 2×; ratios repeat exactly.

## Each change alone (1 MB runs, level 9)

| change | YCSB | JSON | Records | Series | Blob | Real |
| --- | --- | --- | --- | --- | --- | --- |
| first format | .578 | .118 | .240 | .063 | .997 | .241 |
| position table (each distinct timestamp, commit time and sequence id once, in commit order), measured at level 1 | .581 → .577 | .136 → .131 | .292 → .291 | .071 → .061 | same | .307 → .306 |
| position table and typed 8-byte numbers | .575 | .114 | .241 | .024 | .997 | .241 |
| plus JSON-like text cut into one stream per frequent name | .575 | .094 | .220 | .024 | .997 | .229 |

Skipping the match search on streams where a probe finds no repetition changed no ratio, and raised
the encoding speed of blobs at level 15 from 23 to 456 MB/s.

## Level against block size (16 MB runs)

| level, block | JSON | Records | Real | MB/s on Real |
| --- | --- | --- | --- | --- |
| 6, 1 MB | .087 | .224 | .232 | 70 |
| 6, 4 MB | .082 | .208 | .207 | 66 |
| 9, 4 MB | .082 | .204 | .204 | 38 |
| 9, 8 MB | .079 | .197 | .190 | 44 |
| 12, 4 MB | .080 | .201 | .200 | 17 |
| 15, 2 MB | .074 | .202 | .202 | 5 |
| 16, 4 MB | .072 | .194 | .188 | 4 |

Block size is worth more than level and costs no CPU, but a merge holds one block per input. Live log
uses level 6 with 2 MB blocks, and backlog level 9 with 4 MB blocks. Level 15 for backlog was the
first choice; at 5 to 10 MB/s it needs 8 to 16 cores to keep up with 83 MB/s, for 1 to 10% fewer bytes.

## What failed

- Cutting text into fields hurts small blocks, because each stream pays for its own entropy tables:
  Real at 16 KB went from .334 to .383, and at 4 KB from .415 to .473. Streams under 1 KB now share a
  frame (.350), and columns under 32 KB are not cut.
- Level 5 is worse than level 3 on JSON (.098 against .096).

## Format 2

Per-stream sizes of a 2 MB JSON block showed zstd spending most of its time, and a fifth of its output,
on pieces that merely repeat: 480 KB of user agents became 7 KB, for about 2 KB of information. Hashes cost
13% over their entropy, because their quotes and terminators shared the Huffman table.

Figures from here on come from `EncodingBenchmark` (level 6) and a copy of the encoder with one switch per
idea. "Debian" is Debian's package records as JSON. "Edits" overwrites Zipf-distributed Debian records with one
number changed, the best case for coding against the previous value. Speeds are on the busy host, ±30%.

| 128 kB segments | YCSB | JSON | Records | Series | Blob | Debian | Edits | encode, MB/s on JSON or the shape that changed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| format 1 | .5914 | .1186 | .2652 | .0342 | .9995 | .2869 | | 94 |
| **format 2** | .5851 | .1053 | .2492 | .0340 | .9995 | .2679 | .2165 | 145 |
| without packed alphabets | .5923 | .1109 | .2516 | .0342 | same | .2724 | .2238 | YCSB 241 against 264 |
| without fields and their distinct pieces | same | .1454 | .2958 | same | same | .2934 | .2366 | 83 |
| without typed numbers | same | same | same | .0726 | same | same | same | Series 163 against 225 |
| without the probe for repetition | same | same | same | same | same | same | same | Blob 689 against 806 |
| plus: random bytes bypass zstd | same | same | same | same | same | same | same | Blob 1,017 against 806 |
| plus: a trained 64 kB dictionary per table | .5842 | .0989 | .2248 | .0324 | .9994 | .2409 | .1750 | 100 |
| plus: the previous segment as context | .5846 | .0990 | .2273 | .0328 | .9993 | .2460 | .1823 | 99; Blob 139 |
| plus: overwritten values as context | same | same | same | .0339 | same | same | .1217 | Edits 48 against 103 |
| backlog merged to 16 MB | .5808 | .0726 | .2064 | .0236 | .9983 | .2187 | | 135 |
| and at level 9 in 4 MB blocks, as shipped | .5804 | .0696 | .1960 | .0232 | .9982 | .2053 | | 114 |

The three contexts compress each frame both ways and keep the smaller, which is most of their cost. The
dictionary's own bytes are not counted. Their gain depends on the segment's size:

| | YCSB | JSON | Records | Series | Debian | Edits |
| --- | --- | --- | --- | --- | --- | --- |
| 4 kB, format 2 | .623 | .247 | .424 | .094 | .438 | .435 |
| dictionary | .606 | .151 | .306 | .064 | .304 | .256 |
| previous segment | .609 | .177 | .366 | .082 | .375 | .365 |
| overwritten values | same | same | same | same | same | .180 |
| 2 MB, format 1 | .587 | .097 | .226 | .025 | .235 | |
| 2 MB, format 2 | .581 | .078 | .207 | .025 | .219 | .124 |
| dictionary | .581 | .078 | .202 | .025 | .213 | .119 |
| previous segment | .581 | .075 | .194 | .024 | .203 | .103 |
| overwritten values | same | same | same | same | same | .085 |

Shipped: distinct pieces, packed alphabets, and a stream of its own for a random column. With pieces, cutting
pays from 4 KB instead of 32 KB. It still costs Debian 2% at 4 kB, and gains 7% at 128 kB.

Not shipped:

- **Dictionaries and the previous segment.** On the mix they save 0.001 to 0.002 at the reference rates. The link
  matters most in a catch-up, and a merged backlog already has more context than either gives. Both make an
  object unreadable without another, which expiry, eviction and repair would all have to respect.
- **Overwritten values.** Only tenants that rewrite documents with small changes gain, and they gain a lot. But the
  agent would need every cell's last shipped value, which is memory in proportion to the table or a read from HBase,
  and each restore would follow a chain of values. Inside a run, distinct pieces already remove those bytes.
- **Bypassing zstd for random bytes.** It saves 0.3 ms per MB of blobs, and a sample cannot see a compressible tenth
  of a stream. zstd's level 1 skips random input at nearly the same speed, and does see it.
- **Level 3 or 4 for live log.** 1% more bytes on JSON and 3 to 4% more on Debian.

Transposing the packer's loops, so that they are long and independent, was expected to double its speed. Unpacking
rose by about a tenth.

## Small segments

The `scaled` profile (400 tenants, 417 kB/s in all, 12 s seal interval) ships 24 segments a second, and
half of its tenants write under 4 kB per segment. One run of about three minutes each gave 0.486 link bytes per
raw byte with format 1 and 0.477 with format 2. The random size of blobs alone moves such a run by ±0.005.
Counters in the agents' connections divided the second figure:

| part | per raw byte |
| --- | --- |
| runs | 0.464 |
| TLS, HTTP/2 and gRPC headers, 36 bytes per message | 0.0045 |
| shipment headers, 40 bytes per segment | 0.0023 |
| polls, status reports and idle ranges | 0.0033 |
| frame headers and reports to the arbiter | 0.003 |

The guess had been that the protocol was the excess. It is a quarter of the way to the 2 MB ratio of 0.421:
even a free protocol would miss 0.46, so it was left alone. The rest is in the runs, which cannot share column names,
JSON names or entropy tables: a 4 kB run of YCSB has 190 bytes besides its values, and JSON takes 0.25 instead of 0.08.
By the tables above, dictionaries would save about 0.014. The generator also writes 1% too many
blobs and 3% too few series, since it estimates row sizes from 300 rows; that adds about 0.005 to every mix.

Sealing small tenants less often would save more, and was not made the default: it multiplies their
recovery-point age to save 2% of a link that has room, and a backlog is merged anyway. `log.seal-interval`
offers that trade.
