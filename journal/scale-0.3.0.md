# Scale runs of releases 0.2.0 and 0.3.0

[Scale](../docs/scale.md) has the current figures.

These runs have 400 uneven tenants that write 300 GB of log an hour, over an 800 Mbps link with a 60 ms round trip. The traffic has overwrites, deletes, increments
and large values, while regions split, merge, move and compact. All data is synthetic, and each column or table is **one run**. [The method](#method) is at the end.

## 120 RegionServers and a 50 GB table

A build just before release 0.3.0, with 0.01% packet loss. "Worst" and "p99" are the highest values over tenants in any sample, and "median" is that of the typical sample.

| period | seconds | recovery-point age: worst / p99 / median | standby lag: worst / p99 / median |
| --- | --- | --- | --- |
| log alone | 61 | 18 / 16 / 7 s | 19 / 17 / 7 s |
| a full of the table is running | 180 | 23 / 21 / 8 s | 24 / 23 / 8 s |
| and an agent pauses for 40 s | 60 | 44 / 33 / 10 s | 58 / 44 / 13 s |
| and a server pauses for 40 s | 60 | 25 / 24 / 8 s | 44 / 44 / 9 s |

During the full, the agents used 5.9 cores and the servers 7.3, and the link carried 722 Mbps.

A host with a RegionServer and a DataNode then vanished, and a two-minute link outage followed. With stock HDFS timeouts, HBase could not recover the WALs that were open on that
DataNode until its address answered again, seven minutes later. The tenants with regions in those WALs aged by more than eight minutes, and `status` named the servers.
The benchmark's clients slowed down on the offline regions, so this run does not measure catch-up.
The release no longer waits for that recovery where the RegionServer itself is alive.
Two tenants were re-baselined through a fault in the plugin that the release no longer has.

While the link was down, the large tenant's standby and a restore of it, which took 128 s, were compared with the clients' record. Each had 35.5 million rows and no violation.
After the run, all 400 standbys (80.7 million rows) and a restore of a small tenant had none either. The run was stopped before its last two restores were checked.

## Against release 0.2.0

Both releases ran on the same 32 source and 24 remote RegionServers, during fulls of a 10 GB table.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| packet loss | none, then 0.01% for the last 90 s | 0.01% |
| worst recovery-point age | 38 s | 22 s |
| worst standby lag | 40 s | 36 s |
| link goodput | about 580 Mbps; 270 to 360 with loss | 710 to 780 Mbps |
| time of the full | 213 s | 185 s |
| link bytes per WAL byte | 0.439 | 0.441 |
| NameNode calls per second, at both sites | 6,391 | 2,099 |
| cores of all agents and servers | 11.2 | 11.8 |
| threads per process | 360 to 510 | 126 to 223 |
| compared with the clients' record | nothing | restores and all 400 standbys: 90.9 million rows, no violation |

| more figures of 0.3.0 on that cluster | |
| --- | --- |
| peak of the spool in a 120 s outage with 9.9 GB of WAL | 5.2 GB |
| catch-up of all backups after it; the link's bound | about 93 s; 68 s |
| standby of the largest tenant | 280 s behind at its peak, and not current 120 s later, beside a restore |
| weekly full of an unchanged table of 14 GB | 74 s, of which 25 s are the snapshot; 276 kB on the link |
| restore of 12 to 13 GB | 100 to 144 MB/s with log to replay; 390 MB/s from a new full on an idle cluster |

The [journal](scale-reference-conditions.md) has the exact builds, and compares these figures with the project's targets, of which most are not yet met.
No table larger than 50 GB has been loaded.

## A 36-hour outage, 60 times faster

`tallow bench compressed --attach "$dir" --compression zstd`, with 400 tenants, two agents, two servers, default seal intervals, a 60 s target and a 240 Mbps link. The small RegionServers could not keep the
profile's write rate, so the two runs differ in more than the release.

| | 0.2.0 | a build before 0.3.0 |
| --- | --- | --- |
| table; packet loss; standbys | 50 GB; none after the first minutes; off | 3 GB; 0.01%; on |
| WAL written in the outage; peak of the spool | 48.0 GB; 21.7 GB | 40.5 GB; 17.6 GB |
| writes during the catch-up | 16 MB/s | 23 MB/s |
| median tenant back in target | 52 s | 33 s |
| 99% of tenants | 617 s | 460 s |
| worst tenant; the link's bound for the whole log | 1,142 s; 956 s | 1,256 s; 875 s |

![Recovery-point age and retained log of both releases](data/outage.svg)

Restores that ran while the link was down had no violation. Restores to times inside the outage, and the standbys' catch-up, are not measured.
The [journal](catch-up-36-hours.md) has the details.

## Power loss and clock skew

Both ran before release 0.3.0, on 9 machines with 40 tenants, at 2 to 3 MB/s, with fulls in flight.

| fault | result |
| --- | --- |
| All three DataNodes of both the spool and the repository lose power, and their unsynced writes, at once. The NameNodes and HBase's own HDFS keep running. | 12 restores and standbys, 1.3 million rows, no violation; `verify --deep` passes; no gap |
| A RegionServer's clock steps to +10 s, then −10 s; that of an agent and a server to −10 s, then +10 s | 10 restores and standbys, 409,000 rows, no violation at a clock uncertainty of 11 s; no gap. The agent that was ahead put recovery points up to 7 s in the future. |

This workload sets its own timestamps and only puts. The [fault campaign](../docs/fault-campaign.md#power-loss-and-clock-skew)
has both tests with deletes and server-assigned timestamps.

## Method

Six agents and six servers each had a virtual machine with four cores, a heap of 2 GiB, the default intervals, and a session timeout of 15 s instead of the default. Each RegionServer shared two cores with a DataNode. The large run had 40 RegionServers
at the remote site. HDFS kept two replicas. The link was real TCP with CUBIC and 1,500-byte packets. All traffic went through software tunnels that use the machines' cores, so HDFS calls were slower than in a data centre.
CPU figures leave the tunnels out.

On every host, after [copying the keys](../docs/development/dev-cluster.md#several-hosts):

```sh
bin/tallow dev up --dir "$dir" --local-host "$(hostname)" --port-base 7000 --link-mbps 800 \
  --hosts source-regionserver=s1,s2,... --hosts source-datanode=s1,s2,... ... \
  --set link.servers=r1:7168,r2:7168,... \
  --heap={regionserver=4g,master=3g,namenode=3g,agent=2g,server=2g,datanode=1g,zookeeper=512m,link=1g} \
  --set={log.cap=10TB,log.seal-interval=12s,node.session-timeout=15s} \
  --set={repository.maintenance-interval=30s,repository.compaction-fan-in=40} \
  --hbase-set={zookeeper.session.timeout=30000,hbase.regionserver.msginterval=3000,hbase.regionserver.handler.count=30} \
  --hbase-set={hbase.hstore.blockingStoreFiles=64,hbase.hstore.compaction.min=8,hbase.regionserver.maxlogs=12} \
  --hbase-set={hbase.master.cleaner.interval=30000,hbase.master.hfilecleaner.ttl=60000} \
  --hbase-set=hbase.master.hfilecleaner.plugins.snapshot.period=300000 \
  --hbase-set=hbase.regionserver.region.split.policy=org.apache.hadoop.hbase.regionserver.ConstantSizeRegionSplitPolicy \
  --hbase-set={dfs.namenode.handler.count=64,dfs.heartbeat.interval=3,dfs.namenode.stale.datanode.interval=30000} \
  --hbase-set={dfs.replication=2,dfs.client.socket-timeout=60000,dfs.namenode.heartbeat.recheck-interval=300000} \
  --hbase-set=dfs.client.block.write.replace-datanode-on-failure.policy=DEFAULT
```

Then, on one host:

```sh
bin/tallow bench tamsin --attach "$dir" --clock-uncertainty 300ms --table-size 50GB \
  --steady 60s --full-window 7m --outage 2m --restores 4
```

Delay, loss, the outage and the process faults were applied from outside the benchmark.
