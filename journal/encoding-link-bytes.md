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

## Not built

- Dictionaries, or the previous segment as context. They pay only for runs of a few KB (JSON is .266
  at 4 KB and .120 at 64 KB), and they make an object unreadable without another one. At Tamsin's rate,
  the smallest of 400 Zipf tenants seals about 380 KB at a time.
- Encoding an overwrite against the value that the remote site holds. Versions of a cell are adjacent
  inside a run, so zstd already finds those matches; across runs the agent would have to read HBase.
- An exact coder for uniform alphabets. Huffman codes spend 6.65 bits on YCSB's 6.57, so the gain is 1%.
