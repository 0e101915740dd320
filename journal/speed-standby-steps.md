# The fixed price of a standby's step

[The internals](../docs/internals/standby.md#writes) describe the result.

## Problem

With 2,100 tenants on separate hosts, a mark took 3.1 s and all servers together made 60 steps a second. Overload alone also failed steps, and each failure costs a new epoch.

A step needs three disk syncs in sequence: its target, its cells and its mark. None can go: the target lets a successor find an interrupted step, and the mark reveals a remote rollback.
If all waiting steps share each sync, a step takes 3 to 4.5 syncs however many run. That is the limit.

## Method

`StepRateBenchmark`: six servers repeat a target, one row and a mark, against three RegionServers with stock handler counts. A preloaded library adds 30 ms to each `fsync` of a block file, so the limit is 0.09 to 0.14 s a step.
The machine was shared, at load averages of 25 to 70, and each row is one run.

```
mvn -q verify -pl tallow-tests -am -Dtest=None -Dit.test=StepRateBenchmark
```

| steps/s; s per step | 16 threads a server | 128, the old default | 512, the new one |
| --- | --- | --- | --- |
| 43b28150 | 27; 3.6 | 82; 9.4 | 121; 25 |
| bounded requests, ordinary handlers, shared syncs of cell blocks | 69; 1.4 | 519; 1.5 | 2,006; 1.5 |
| and marks as cell blocks | 161; 0.60 | 1,082; 0.71 | 4,062; 0.76 |

The three changes of the second row were not measured apart. Two more pairs alternated at load averages of 100 to 230:

| steps/s; s per step | 16 | 128 | 512 |
| --- | --- | --- | --- |
| 43b28150 | 19; 5.1 and 18; 5.3 | 33; 24 and 34; 22 | 54; 56 and 101; 30 |
| 8d3cbf61 | 174; 0.55 and 189; 0.51 | 1,330; 0.58 and 1,492; 0.51 | 2,001; 1.5 and 6,361; 0.48 |

## Changes

| cause | change |
| --- | --- |
| Each item started its own request after 50 ms, so a slower destination got more and smaller requests. | Two requests at once, or four full ones. After 2 s without a start, another begins, so one tenant's blocked region cannot hold all four. |
| Each session had its own mark requests, and failures add sessions. | One `MarkClient` for each site. |
| A system table's writes share two handlers with `hbase:meta` and `hbase:namespace`. | `RecordTablePriority`, which also covers job records, purges and the index of masked puts. |
| A DataNode syncs one file's packets in sequence, so twelve requests cost twelve syncs whatever the handlers. | Cell blocks share their sync in `WalSync`, and marks are cell blocks. An older plugin refuses those, and gets puts. |
| 128 threads took 667 tenants in five turns. | 512, which exist only while they work. Their small ranges now reserve heap, because all resume at once after a stall. |
| A roll failed the requests that took over 0.5 s. | It waits for 10 s, unless HBase has reported a broken pipeline. A pipeline that breaks during that wait is replaced up to 10 s later. |
| "Loaded another fence": the master's cache goes back while it reads all namespaces again. | The reload is repeated for 4 s. No test forces that. |
| Two writes that share a request throw one exception, which cannot suppress itself. | `TaskPipeline.runProducer`. |

Rejected, without a trial:

- **Splitting the marks' table.** One region takes 8,000 marks a second. More regions mean more syncs, and a slow host would still delay its share of the tenants.
- **Sending a mark with the next target.** A rollback into a tenant's last step would go unnoticed.
- **Writing a block again after a roll.** A discard or an ordered tombstone may not be applied twice.

## The RegionServers' CPU time

Two runs of `tallow bench live reference` with a table of 100 MB, sampled with async-profiler in the period of log alone. Load averages were 90 and 170, the rates were 67 and 66 MB/s, and the samples cover slightly different seconds, so only the shares mean anything.

| share of CPU time | 43b28150 | with the changes above, and row bounds |
| --- | --- | --- |
| JIT compilers | 33% | 26% |
| G1 | 17% | 25% |
| the MemStore's skip list | 17% | 18% |
| flushes | 8% | 12% |
| reads of rows | 4.3% | 1.5% |

**The steps' fixed price is not what makes the standby dearer than in 0.4.0.** By its threshold, that release loaded the busiest tenants' steps of 12 s as HFiles, which the servers wrote. Steps of a second cannot add a file to each region, so all cells now enter a MemStore.
The MemStores therefore fill within the measured 36 s, which then contain the first flushes and the compilation of HBase's flush and read paths: `StoreScanner.next` and the HFile writer lead the compiled methods.

Two small costs went:

- **Reads.** Concurrent writers log many puts just below their tenant's newest tombstone, and each such row was read. `RowTombstoneBounds` keeps 2,048 bounds for a tenant, in 16 kB, and any other writer of the copy discards them. `SimulationTest` fails at seed 56 if they miss a tombstone.
- **`MarkerRelocation`** made a stream for each column, which was 2% of the CPU time. Its gain was not measured.

## The reference benchmark

Three alternating pairs on a machine of their own, with the files on its disk. 8d3cbf61 also has other changes. In the first two pairs the host withheld 100 to 160 s of CPU time from each run.

| | 86d1aa0c | 8d3cbf61 |
| --- | --- | --- |
| MB/s; under 79.1 is invalid | 78.8, 81.3, 83.1 | 76.2, 78.5, 69.8 |
| worst age, s: median | 2.6, 2.4, 1.5 | 2.1, 2.1, 2.3 |
| p99 | 6.8, 5.1, 4.2 | 13.1, 14.3, 20.4 |
| worst lag, s: median | 7.5, 5.7, 2.2 | 3.7, 3.6, 3.2 |
| p99 | 13.3, 13.7, 5.4 | 16.6, 16.6, 32.3 |
| core-s/GB: daemons | 63, 62, 55 | 72, 66, 63 |
| standby | 73, 76, 71 | 84, 68, 71 |
| added NameNode calls/s | 647, 619, 615 | 585, 575, 608 |

**The standby's CPU time did not fall, and every run of 8d3cbf61 was invalid, with a worse p99.** In two of them the source's commits of passes took 6 and 8 s at their p99. The cause was not found.

## What stands in the way

- **50 core-s/GB.** The skip list, with its share of G1 and of the flushes, is about a third. Only another MemStore would remove that, and promoted tables would depend on it. Smaller items are three copies of each request (3%), and HBase's formatting of running requests as text for each report to the master (2%). A request that carried its cells as HBase's cell block would avoid both.
- **A step takes four to five times its limit** in the benchmark. The marks' RegionServer also takes cells, and one DataNode and 3,072 threads share a busy machine; the rest was not traced.
- **A slow host of the marks' region** delays every tenant by two of its syncs.
- **A tenant's next step waits for a group commit,** 0.5 s at full size.
- **A step divides its work by bytes.** The share that ran for ten minutes was not reproduced.
