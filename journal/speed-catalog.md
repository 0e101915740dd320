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
