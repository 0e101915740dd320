# Catalog and command times

One run each on an AMD EPYC machine of 32 vCPUs, which four benchmarks shared.

## Catalog

CatalogBenchmark, 12 vCPUs, 400 tenants, 64 threads, one DataNode, one change per commit: 495 commits
a second cold and 951 warm, at 3.6 ms of client CPU each. T12 asks for 2,000. Each commit creates and
syncs a file and lists its directory twice. The client's profile is mostly the HDFS write pipeline,
which starts two threads per file. Nothing was tuned.

## Commands

CommandBenchmark, 6 vCPUs shared with the cluster, 10 tenants, default intervals. `status`,
`explain`, `events` and `backup list` each take 0.9 to 1.6 s. Class data sharing was not tried. At
4,000 tenants the set-up did not finish within the 150 s that it was given, so `status` is not
measured at that size.

Three consecutive `backup start --incremental` took 3.5, 12.3 and 11.9 s without the early seal, and
5.2, 6.5 and 6.1 s with it. The rest is the poll, two capture passes and the command's start.

## The catalog's upper bound

Three runs on an idle machine of 32 vCPUs, with one client JVM and one DataNode:

| | per second |
| --- | --- |
| commits, 64 threads | 1,152, 1,181, 1,120 |
| commits, 400 threads | 1,076, 1,196, 1,163 |
| bare objects of 200 bytes, 400 threads | 1,273, 1,423, 1,364 |

Commits run at 85% of the rate at which HDFS's client creates files at all. The two listings and the
trimming were the suspects, and can be worth 15% at most. More threads change nothing, and the CPUs
are 44% idle. In thread dumps a third of the committers wait in `Thread.start`, as do the streamer
threads that they started: the client starts two threads per file, and a JVM starts threads one at a
time. A DataNode also starts two per block. The bound is therefore one per server process and per
DataNode, not one of the catalog. Several of each were not measured.

| option | why not |
| --- | --- |
| The commit's bytes in an extended attribute of an empty file | No block and no thread, but `hdfs dfs -cp` and `distcp` drop attributes by default, so a copied repository would lose its catalog. |
| One object for the commits of many tenants | Tenants would wait for each other, and the format would change. |
| A client that speaks the DataNode protocol without threads | HBase's asynchronous one cannot sync a block. |

`CatalogBenchmark` now takes `-Dbenchmark.processes` and `-Dbenchmark.data-nodes`. Its one complete run
had two of each, HDFS in memory and a load average that fell from 190 to 120: 128, 318 and 472 commits/s
of one segment, 508 commits/s of four segments, and 749 bare objects/s. So a commit costs about the same
with four changes as with one, but the run cannot show whether processes and DataNodes add up. Three runs
on disk at higher loads did not finish in the 3 to 5 minutes that they were given.

Those runs were wrong: the committers did not receive the process count, so each took all tenants. One corrected
run with three processes and three DataNodes, at a load average of 120, gave 252, 444 and 461 commits/s of one
segment, 491 commits/s of four (1,964 changes/s), and 1,451 bare objects/s. The target of 2,000 changes a second
is missed, and was not measured on an idle machine. A commit now also checks its parts, and reads itself back
if its create took over 250 ms.

## Thousands of tenants

A profile of the server during the creation of 1,500 tenants had 29% of its samples in listings.

| cause | share | change |
| --- | --- | --- |
| Every thread that found the tenant list or the idle ranges outdated listed them itself. | 16% | Callers share one load. |
| The scheduler and the standby each list every tenant's log every second. | 7% and 11% | Above 500 tenants, each polls unchanged tenants at 500 a second. |
| The members were sorted again for every tenant. | 2% | Once per pass. |

These are shares of one profile on a loaded machine; the changes were not timed apart.

The set-up that had never finished is bound by HBase, which creates 38 namespaces a second, and by an
agent's limit of 32 unsnapshotted fulls, each of which waits for two capture passes.

## Start-up

A command spent 39% of its CPU time loading classes from 234 jars. On a loaded machine, `status` took
1.29 to 1.53 s, and 0.79 to 0.95 s with a dynamic class-data archive. The archive is a static one,
since JDK 17 leaves picocli's old class files out of a dynamic one.

| who lists the classes | verdict |
| --- | --- |
| The build | An archive fits one JVM build and one set of paths and modification times. |
| Each command, with `ArchiveClassesAtExit` | The first run takes 1.7 s longer, and a failed dump would fail a command that had succeeded. |
| A training program with a mock server | More code, and it misses the site's TLS set-up. |
| The first `status` that reads a report; a background JVM dumps | Chosen. |

## The slowest commands

| command | finding | result |
| --- | --- | --- |
| `backup start --full --wait` | Waited for the next seal, and took up to 22.8 s. An operator's full now requests a seal. | At most 13.6 s; 13.1 s with a seal interval of 120 s. The median stayed at 11.6 s. |
| `hold --all` | One commit after another, now 32 at once. | 9.0 s with 4,000 tenants; not timed before. |
| `check` | 17 s with 4,000 tenants, 5 s with 10. | Not profiled. |
| `status` with 4,000 tenants | 1.2 s of CPU time, of which 46% in the compiler's threads and 7% in merging the reports. | Left as it is. |

## The remaining commands

| command | finding | before | after |
| --- | --- | --- | --- |
| `backup start --full --wait` | The seal request started a second barrier of two capture passes, although the cut had passed one. A requested tenant is now sealed after every pass, for a few more small segments. | 10.5 s | 8.0 s |
| `wait --time now`, `backup start --incremental` | The same change; they need one pass. | 4.0 s, 3.9 s | 2.0 s, 2.0 s |
| `check`, 4,000 tenants | Listed and read one tenant's key after another; now 32 at once. | 35, 41, 73 s | 20, 26, 44 s |
| `uninstall --dry-run`, 4,000 tenants | The same, for spool queues. | 63, 65, 103 s | 24, 29, 53 s |
| `keys retire`, 4,000 tenants | The same, with two creates and two deletes each. | not timed | 26 s |
| `verify`, 4,000 tenants | Two audit objects and two commits for each. Small tenants now run 32 at once instead of 4. | not timed | 89 s; over 170 s at a load average of 300 to 400 |

The first two rows are medians of three calls, with both versions side by side on six idle cores each. In
the next two, both versions ran at once against one cluster, at a load average of 135 to 280. A thread
dump during `verify` had nearly all requests waiting for HDFS. One request for all tenants would halve
its writes and keep 4,000 entries out of the audit log; it was not built.

A failback of a small tenant took 47 s with 4,000 tenants on a loaded machine: 4 to 6 s until the freeze,
2 to 4 s for the frozen copy's full, 7 to 13 s to stage, 10 to 17 s to replace the tables, and 10 s for the
re-baseline. Four of its steps wait for a barrier. No step dominates, and nothing was changed. Checking
both sites at once in `check` was rejected: a host has one site, and Hadoop's login is global to a process.
