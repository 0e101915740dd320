# What grew with the size of a table

## Problem

No table over 50 GB has been loaded. The first full, the restore and the standby's load were therefore read for costs that grow
with a table of 10 TB, 1,000 regions and a week of log at 150 GB/h. Figures are computed unless they say otherwise.

| finding | change |
| --- | --- |
| Each server kept the index of every log block: 12 million. | Above 128 GiB of log it keeps one entry per part, and reads the index again with the part. |
| A restore merged a server's whole share of the log onto its disk before the first range: 1.8 TB. A drill merged all of it, and a standby load never freed any. | The log is merged for 32 ranges at a time, or 16 slices of a load, and deleted afterwards. |
| A thread held 32 log blocks of up to 4 MiB, decoded. Eight threads of a standby load need up to 2 GB. | A limit of 24 MiB per thread. Only the smallest runs beyond it are merged on disk; before, 33 runs sent 32 there. |
| One thread opened every store file of a snapshot, at several round trips each. | 32 regions at once. A range also opens its files in parallel. |
| Each agent listed two archive directories per region every 15 s: 800 NameNode calls a second. | One content summary bounds the pinned bytes. Between 10 GB and the cap, the listing runs every 5 minutes. |
| A directory that HBase's cleaner deleted during that listing made the whole snapshot count as pinning nothing. | Only that directory counts as empty. |
| Recording a full read its 10,000 indexes one by one, also on a retry for a full that was already stored. | In parallel, and not for a stored full. |

## Planning a restore

`RestoreScalingBenchmark` is a component benchmark, with generated chunk records and block indexes, and keys of 32 bytes. One run each, with `-Xmx2g`.

| table | log | before: CPU, live heap | after |
| --- | --- | --- | --- |
| 500 GiB | 1,200 GiB | 1.7 s, 227 MB | 0.9 s, 40 MB |
| 10,000 GiB | 3,600 GiB | 4.5 s, 628 MB | 2.3 s, 61 MB |
| 10,000 GiB | 24,000 GiB | out of memory | 8.6 s, 187 MB |

With one entry per part, ranges end only at a chunk or a part, so they can exceed `restore.range-size` where the log is much larger than the table.

## Left

- A drill compares on one thread and starts again after a restart. At 100 MB/s, 10 TB take 28 hours.
- A revert and a failback still merge a table's whole log onto the disk.
- Each bulk load reads all region boundaries of its table.
- A restore adds a region boundary every 14 ranges, so a restored table has a region for each 3.5 GiB of input.
- The catalog's own size with 400,000 log parts was not measured.
