# The large profiles and the fault campaign, up to release 0.2.0

## `tamsin` on one machine, with faults

400 Zipf tenants, raw log at 83% of the link, a 60 ms round trip, the default intervals, and repeated fulls of a
table that began with 2 GB. One otherwise idle machine (32 AMD EPYC vCPUs, 125 GB) held both sites, with the remote
HDFS in memory. Each run lasted 8 to 12 minutes. Those at 225 GB/h are of commit 002febd, and that at 300 GB/h of 5972f26.
[Benchmarks](../docs/development/benchmarks.md#faults-at-peak) defines the faults.

| worst age / worst standby lag, s | 225 GB/h, seed 1 | 225 GB/h, seed 3 | 300 GB/h, seed 2 |
| --- | --- | --- | --- |
| full in flight, no fault, for 30 s | 16 / 18 | 17 / 18 | 19 / 23 |
| one tenant at 20 times its rate | 18 / 18 | 16 / 18 | 22 / 25 |
| agent paused | 31 / 32 | 31 / 38 | 43 / 46 |
| agent resumed | 17 / 24 | 20 / 21 | 52 / **64** |
| server paused | 22 / 44 | 24 / 35 | 46 / **90** |
| server resumed | 19 / 25 | 16 / 19 | **65** / **85** |
| RegionServer killed | 32 / 34 | 30 / 31 | 44 / 66 |
| agent killed | 28 / 33 | 34 / 37 | 53 / 59 |

| | 225 GB/h, seed 1 | 225 GB/h, seed 3 | 300 GB/h, seed 2 |
| --- | --- | --- | --- |
| p99 and median age during that full, s | 14, 4 | 14, 5 | 16, 6 |
| HBase's own recovery, s | 24 | 23 | 27 |
| link bytes per raw WAL byte | 0.410 | 0.414 | 0.427 |
| catch-up after a 30 s outage, s; its bound is 14 to 17 s | 28 | 27 | 42 |
| link goodput meanwhile | 97% | 96% | 89% |
| standbys caught up, under load, s | 40 | 34 | not within 72 |
| restores and standbys checked | 6 and all 400 | 6 and all 400 | 6 and all 400 |
| rows compared; violations | 28.6 M; 0 | 30.6 M; 0 | 54.1 M; 0 |

300 GB/h is more than this machine carries with a margin. Its CPUs were about 90% busy, and after five of the faults
the tenants were not back under 30 s within a minute. Its storage ran short during the outage: some remote blocks were moved
to the disk, and two more RegionServers aborted when HDFS writes failed. The clients therefore wrote at half their rate during the catch-up.

```sh
mkdir -p "$dir/data" /dev/shm/remote && ln -s /dev/shm/remote "$dir/data/remote-datanode-1"
bin/tallow dev up --dir "$dir" --region-servers 5 --remote-region-servers 3 --data-nodes 1 --agents 3 --servers 3 \
  --heap={regionserver=3g,agent=2g,server=2g,datanode=1g,namenode=1g,link=1g} \
  --set={log.cap=4TB,capture.interval=2s,log.seal-interval=12s} \
  --set={node.session-timeout=15s,repository.maintenance-interval=30s} \
  --hbase-set={zookeeper.session.timeout=15000,hbase.hstore.blockingStoreFiles=64,hbase.regionserver.maxlogs=12} \
  --hbase-set={hbase.split.writer.creation.bounded=true,dfs.blocksize=33554432,hbase.regionserver.hlog.blocksize=268435456}
bin/tallow dev link --dir "$dir" --rtt-ms 60
bin/tallow bench tamsin --attach "$dir" --clock-uncertainty 1ms --link-mbps 600 --seed 1 --table-size 2GB \
  --target 30s --steady 15s --full-window 30s --peak-faults 60s --outage 30s --restores 6
```

That run stores 26 GB on disk and 50 GB in memory. `--link-mbps 800` gives 300 GB/h, and needs about 60 and 90 GB.

## On separate machines

One run of each profile, with 400 Zipf tenants on the mix of shapes, a 60 ms round trip, and the default
capture and seal intervals. The large tenant's table began with 10 GB, less than the profiles' 50 GB or
more, and its full (`--resend`) started again whenever it completed. `scaled` and `compressed` ran on
0.1.0, and `tamsin` on 938c378.

| | `tamsin` | `compressed` (time ÷ 60) | `scaled` |
| --- | --- | --- | --- |
| RegionServers at the source | 120 | 12 | 5 |
| raw WAL; link | 300 GB/h; 800 Mbps | 90 GB/h; 240 Mbps | 1.5 GB/h; 4 Mbps |
| time with a full in flight | 20 min: 9 fulls | 28 min: 5 fulls | 65 min: one full |
| age during it: worst / p99 / median | 22 / 20 / 8 s before the faults | 30 / 21 / 7 s | 21 / 17 / 8 s |
| standby lag during it | 35 / 31 / 9 s before the faults | 40 / 27 / 8 s | 24 / 22 / 8 s |
| link bytes per raw WAL byte | about 0.40, from the time series | 0.425 | 0.477 |
| link goodput with fulls, pauses between them included | 86%; median 98% | 93% | 99.7% |
| outage; its raw WAL | 182 s; 15 GB | 36 min; 54 GB | 10 min; 250 MB |
| peak of the spool per raw byte of that | 0.45 | 0.43 | 0.50 |
| median tenant, and 99% of tenants, under 30 s again (`compressed`: 60 s) | 8 s, 64 s | 50 s, 10 min | 23 s, 189 s |
| all tenants caught up; the bound | 120 s; about 91 s | 1,289 s; 1,187 s | 412 s; 397 s |
| link goodput in the catch-up | 92% | 96% | 99.6% |
| worst standby lag when the backups had caught up | 307 s; current a minute after the load stopped | 1,365 s; current when next read, after the load stopped | 17 s |
| restores and standbys compared with the clients' record | **none**: the machines were shut down before the checker reported | 6 of each, 32.9 M rows, no violation | 6 of each, 27.8 M rows; one write reported, [explained below](#compressed-and-scaled) |

"Worst" and "p99" are the highest values over tenants in any sample, and "median" is that of the typical
sample. Ages include the time to read the status. The `tamsin` figures are therefore not backed by a checked restore. The largest tenant is restored twice in each run, once
with the link down. Its standby's backlog is applied after its backups have caught up, beside that restore.

### `tamsin`

![Recovery-point age and retained bytes at the reference load](data/tamsin.svg)

Times are seconds in [data/tamsin.csv](data/tamsin.csv). A full was in flight in every period, and there
was no gap or other event.

| period | seconds | age: worst / p99 / median | standby lag: worst / p99 / median | target |
| --- | --- | --- | --- | --- |
| no fault | 351–940 | 22 / 20 / 8 s | 35 / 31 / 9 s | T1, 30 s: age met; **lag missed** in 2% of the samples |
| RegionServer killed; HBase recovered it in 36 s | 941–1089 | 27 / 20 / 8 s | 36 / 26 / 9 s | T2, 96 s: met |
| agent killed | 1090–1179 | 31 / 30 / 8 s | 43 / 35 / 13 s | T2, 60 s: met |
| that agent started again | 1181–1329 | 28 / 26 / 8 s | 48 / 35 / 11 s | T2, 60 s: met |
| server paused for 45 s | 1331–1419 | 85 / 63 / 8 s | 85 / 63 / 10 s | T2, 60 s: exceeded by one outdated report |
| no fault | 1421–1550 | 20 / 19 / 7 s | 47 / 39 / 10 s | T1: age met; **lag missed** in 26% of the samples |

During the pause the worst age was 24 s and the worst lag 34 s. The 85 s are one sample, which the server
published as it resumed. The lag's peaks coincide with that commit's renewal of every tenant's fence each five minutes.
Both are corrected, but the corrections have not run on separate machines.
Each agent used 0.8 to 1.2 cores. `link.send-buffer` was 256 MiB until second 1210.

A full of this size takes about two minutes, of which 25 s are its snapshot and its last log. The link
then carries live log alone.

### `compressed` and `scaled`

`compressed` stands for a 28 h period of fulls, a 36 h outage and a 21.5 h catch-up. The seal interval is
not compressed. Data: [compressed.csv](data/compressed.csv), [scaled.csv](data/scaled.csv).

In `scaled`, the checker reported two violations: one restore and one standby scan of the same cut. The
restore lacked one write that was acknowledged just over 100 ms before the cut, which is all that the checker
allowed for clock error. That row's RegionServer was measured 127 ms ahead of the client 16 minutes later, and a restore at
5 ms after the cut has the write. This is within the [definition of a cut](../docs/guarantees.md#cuts). The standby's differing row was
gone in the checker's second pass. Without time synchronization, raise `--clock-uncertainty` for long runs.

![Recovery-point age and retained bytes through a 36-minute outage](data/compressed.svg)

![Recovery-point age and retained bytes on a 4 Mbps link](data/scaled.svg)

## Sizing

Eight agents of four cores and 24 capture shards, the default for a `log.cap` of 10 TB, carried the
reference load. One agent seals all of a tenant's log, so give every agent enough cores for the largest
tenant ([capture speed](measurements-source-0.4.0.md#agents-and-catalog)).

## Power loss and clock skew

Both ran on 9 machines with 40 tenants, at 2 to 3 MB/s, with fulls in flight.

| fault | result |
| --- | --- |
| All three DataNodes of both the spool and the repository lose power, and their unsynced writes, at once. The NameNodes and HBase's own HDFS keep running. | 12 restores and standbys, 1.3 million rows, no violation; `verify --deep` passes; no gap |
| A RegionServer's clock steps to +10 s, then −10 s; that of an agent and a server to −10 s, then +10 s | 10 restores and standbys, 409,000 rows, no violation at a clock uncertainty of 11 s; no gap. The agent that was ahead put recovery points up to 7 s in the future. |

This workload sets its own timestamps and only puts. The [fault campaign](../docs/fault-campaign.md#power-loss-and-clock-skew)
has both tests with deletes and server-assigned timestamps.

## Method on separate machines

| virtual machines × cores | `tamsin` | `compressed` | `scaled` |
| --- | --- | --- | --- |
| RegionServer and DataNode, at the source + the remote site | 112 + 37 × 2, and one on each agent's host | 12 + 12 × 2 | 5 + 6 × 2 |
| DataNode alone | | 8 + 17 × 1 | |
| HDFS replicas | 3 at the source, 2 at the remote site | 2 | 2 |
| ZooKeeper, NameNode and master | 2 × 8 | 2 × 4 | 2 × 2 |
| agents + servers, with 2 GiB of heap | 8 + 8 × 4 | 3 + 3 × 4 | 2 + 2 × 4 |
| link emulator and benchmark | 2 × 8 | 1 × 8 | 1 × 4 |
| `log.cap` | 10 TB | 200 GB | 200 GB |

The machines had AMD EPYC processors, whose speed can differ twofold between machines, and 4 GiB per
core. Traffic went through software tunnels that use the machines' cores, with a round trip of 3 ms or
more, so HDFS calls were slower than in a data centre. CPU figures leave the tunnels out.

On every host, after [copying the keys](../docs/development/dev-cluster.md#several-hosts):

```sh
bin/tallow dev up --dir "$dir" --local-host "$(hostname)" --link-mbps 4000 \
  --hosts source-regionserver=s1,s2,... --hosts source-datanode=s1,s2,... ... \
  --heap regionserver=4g --heap master=3g --heap namenode=3g --heap agent=2g --heap server=2g \
  --heap datanode=1g --heap zookeeper=512m --heap link=1g \
  --set log.cap=10TB --set capture.interval=2s --set log.seal-interval=12s \
  --set node.session-timeout=15s --set repository.maintenance-interval=30s \
  --hbase-set zookeeper.session.timeout=30000 --hbase-set hbase.regionserver.msginterval=3000 \
  --hbase-set hbase.regionserver.handler.count=30 --hbase-set hbase.hstore.blockingStoreFiles=64 \
  --hbase-set hbase.master.cleaner.interval=30000 --hbase-set hbase.master.hfilecleaner.ttl=60000 \
  --hbase-set dfs.namenode.handler.count=64 --hbase-set dfs.heartbeat.interval=3 \
  --hbase-set dfs.namenode.stale.datanode.interval=30000 --hbase-set hbase.regionserver.maxlogs=12 \
  --hbase-set dfs.client.block.write.replace-datanode-on-failure.policy=DEFAULT
```

Then, on one host ([benchmarks](../docs/development/benchmarks.md#profiles) explains `link.bandwidth` on the others):

```sh
bin/tallow dev link --dir "$dir" --rtt-ms 60
bin/tallow bench tamsin --attach "$dir" --table-size 10GB --steady 60s --outage 3m --restores 6 --seed 6
bin/tallow bench compressed --attach "$dir" --table-size 10GB --full-window 28m --restores 6 --seed 3
bin/tallow bench scaled --attach "$dir" --table-size 10GB --restores 6 --seed 4
```

`compressed` also needs `--set policy.target=60s --set policy.incremental-interval=15s`. The kills were
SIGKILL. The checker allows 100 ms for differences between the machines' clocks.

## Fault campaign

**Seed 31 injected 1,038 faults in 38 minutes without a finding.** It ran on the code of commit d2a184f,
on one shared 32-core machine at a load of 80 to 210. The current code has no complete run: two with seed 32 ended after
263 and 737 faults, with tenants stalled and regions stuck in transition at the source. Neither found a wrong result.

```sh
bin/tallow bench faults --seed 31 --faults 1000 --drain-timeout 4m
```

| check | count |
| --- | --- |
| Completed backups (fulls) | 329 (89) |
| Of those: restored and checked; refused after a reported loss | 245; 84 |
| Sampled times: checked; refused inside a reported gap | 78; 27 |
| Restores still queued at the end | 0 |
| Standby scans checked | 115 |
| Final restores and standbys compared with the stopped source | 12 |
| Wrong results | 0 |
| Source cells that [changed without a write](../docs/development/testing.md#when-two-answers-are-valid): unmasked, dropped, uncovered, displaced; unexplained | 1, 0, 0, 0; 0 |
| Peak retained log, of 100 MB | 70.4 MB |
| Longest recovery | 82 s |
| Requests acknowledged in 30 s with Tallow down and the spool full | 3,544 |

A backup is refused when a flipped bit or a rollback took it away before its turn to be restored.

| process (source, remote) | kill | pause | SIGTERM |
| --- | --- | --- | --- |
| agent, server | 36, 36 | 39, 29 | 23, 24 |
| RegionServer | 14, 20 | 22, 5 | 9, 2 |
| master | 11, 9 | 18, 9 | 5, 3 |
| DataNode | 20, 29 | 40, 33 | 11, 20 |
| ZooKeeper | 12, 5 | 12, 9 | 4, 4 |
| NameNode | 7, 4 | | |

| other fault | count |
| --- | --- |
| Region move, split, merge | 54, 26, 13 |
| Flush, major compaction, WAL roll | 45, 70, 63 |
| Link down: both ways, to the remote site, to the source | 42, 47, 57 |
| Full spool, full repository | 5, 33 |
| Flipped bit: spool, repository, catalog | 7, 19, 28 |
| Repository rollback; outage over the cap; Tallow down with a full spool | 3; 1; 1 |

HBase processes also exited 97 times without a signal, which is not counted.
