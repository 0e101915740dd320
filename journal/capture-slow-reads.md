# A slow stream must still advance

## Problem

`CommandBenchmark` created 4,000 namespaces at a load average near 300, and no tenant became restorable
in the 14 minutes after that. The agent logged one warning: the master's journal gave no answer in 20 s.

A pass reads a stream until a byte limit, and journal files count no bytes, so one call read the whole
journal, with three calls to HBase for each namespace. A call that exceeds 20 s is discarded. The next
began at the same position and had more to read. The master delays every tenant. A WAL on a DataNode that
delivers under about 0.8 MB/s would do the same to its tenants.

## Options

| option | verdict |
| --- | --- |
| A longer timeout | Moves the threshold, and a hanging server delays its shard for longer. |
| Count bytes for journal files | Does not cover a slow WAL. |
| Use a late result in the next pass | It was clamped to the earlier pass's times. |
| Start no further read after 5 s, and commit what was read | Chosen, also for the scan of a backlog. One journal read has 25 files instead of 200. |

With that agent on the same cluster and load, the first tenants were restorable after 4 minutes and all
after 8. A single read of 256 KiB or 25 journal files that always takes over 20 s would still stall.

## Errors in periodic tasks

Found by reading, while looking for other silent stalls: `TaskRunner` caught no `Error`.
`ExitOnOutOfMemoryError` does not cover direct buffers or threads, so such an error ended one task's thread
while the process kept its membership. The task now logs it and runs again.
