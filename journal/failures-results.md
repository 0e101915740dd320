# Ages through faults

## 400 tenants on a quiet machine

One machine with 32 AMD EPYC vCPUs and 128 GiB, with HDFS's files in memory. The build was 12577465 with the [fix for a tail's close](bug-tail-close-starves.md), and its harness also ran release 0.4.0.
[Performance](../docs/performance.md#through-faults) has the table. Half an hour held four runs, so no figure was repeated, and the release ran only five faults.

```
tallow bench reference --daemon-home CHECKOUT --dir /dev/shm/b --table-size 500MB --steady 16s --full-window 8s \
  --outage 1s --restores 1 --set log.cap=10TB --faults ... OPTIONS
```

| build | options | checks; rows; wrong | events | least free memory, GB | CPU wait, s |
| --- | --- | --- | --- | --- | --- |
| 0827f16c | `--rate 40MB/s --hbase-set dfs.replication=1 --peak-faults 45s` | 8; 12.4 million; 0 | none | 27 | 32 |
| this | the same | 11; 14.6 million; 0 | none | 10 | 11 |
| this | `--rate 12MB/s --peak-faults 130s` | 9; 3.8 million; 0 | none | 37 | 46 |
| this, **invalid** | `--hbase-set dfs.replication=1 --peak-faults 45s` | not reached | unknown | 0 | 1,096 |

**The run at 83 MB/s** was killed without free memory, at a load average of 120, and its clients reached only 63 to 77 MB/s before the faults. Its worst ages were 12.8 s in the burst, 15.1 s with a paused agent and 23.1 s with a paused server.
It does not separate the machine's limit from Tallow's, so the target is not shown at peak.

**A paused server** took 11.2 s in the first measurement. Agents now leave a silent server after `node.session-timeout` while another answers, which saves 2 s (computed). The rest of the difference to 4.5 s is not separated from the quiet machine and other changes.
A shorter `link.timeout` would have reset every session in an outage of 3 s.

**Open: the silent host's return.** Its period ended at the limit of 130 s, before HBase had reopened the regions, which took 151 s. From the return on, nearly every tenant stood still for 28 s. A run at 1 MB/s had 15.3 s there.
No logs were kept. A guess is that the resumed RegionServer answers with a failure before it aborts, which ends its stored samples until its WAL is recovered.

**Open: standbys after a killed server** lagged by 31.6 s, and by 12.3 s during the next fault.

## A hung NameNode and ZooKeeper

One run of 16 tenants at 1 MB/s with `--namenode-ha`, at a load average of 300 to 400. It ended before its checks, because the benchmark resumed the fenced NameNode, which exits. The benchmark now restarts it; that has not been run.

| fault | worst age, s | worst lag, s |
| --- | --- | --- |
| the source's ZooKeeper paused for 21 s | 7.3 | 18.7 |
| the remote ZooKeeper paused for 69 s | 5.2 | 60.7 |
| the active NameNode paused | 80.1 | 81.0 |

HDFS's own failover took about 68 s, so the age exceeded it by about 12 s, where the target allows 10 s. The pause's start is inferred from the period's length.

## The benchmark's conditions

When the benchmark got a fault for each role, each fault ended on a timer. An age limit of 30 s cannot fail in a fault of 20 s, so no period showed a recovery without the node.
A fault now lasts until every recovery point and standby is 10 s past its start. That change found the starved close.

## The first measurement, at a low rate

One run on 32 cores that other work kept at a load average of 60 to 170, with 20 tenants at 1 MB/s, three RegionServers and DataNodes at each site, two agents and two servers. The build preceded batches held in memory.

```
tallow bench ci --tenants 20 --rate 1MB/s --table-size 20MB --region-servers 3 --agents 2 --servers 2 \
  --steady 10s --full-window 15s --outage 5s --restores 2 --peak-faults 5m
```

| fault | worst age, s | worst standby lag, s |
| --- | --- | --- |
| none, with a full | 2.0 | 4.2 |
| burst | 2.1 | 3.6 |
| agent paused; killed | 4.6; 5.0 | 5.5; 5.7 |
| server paused; killed | 11.2; 3.2 | 13.0; 9.3 |
| RegionServer paused; killed | 4.4; 2.1 | 17.5; 3.6 |
| master paused; killed | 3.1; 2.1 | 4.1; 2.8 |
| DataNode killed; paused | 1.5; 2.0 | 2.0; 3.2 |
| remote DataNode paused | 2.9 | 26.1 |
| a RegionServer, a DataNode, an agent and the master silent for 301 s | 5.6 | 6.7 |

There was no event, and 18 checks of restores and standbys found no wrong row in 720,357. HBase had not reopened the silent host's regions after 301 s; I did not check what it waited for.

Two figures measured the benchmark. The server was paused while an agent that had just restarted had brought the age to 4.8 s, and the paused DataNode had just restarted, so no WAL used it.
A node's return now lasts 10 s, and the faults take different DataNodes. The standby's lag with a paused source RegionServer is unexplained.

A starting agent owns its share from when it joins, about 4 s before its first pass ends. That restart had a worst age of 4.6 s.

Release 0.4.0's figures from other runs are 39 s for a killed master, 76 s for a paused one, and over 300 s for a silent host.

A run with `--faults namenode-paused` gave no ages, because the benchmark itself waited for the paused NameNode's counters. In its logs, the agents' calls moved to the successor 1.5 s after it became active.
One RegionServer's plugin reported a backlog two minutes after the pause, when HBase's own HDFS client failed over.
