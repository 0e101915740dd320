# Independent tests of the changes to speed, and of the large standby's violations

Two independent testers (models) ran these on 233454b0, at a load of up to 390 on 32 cores, so they judged no stall.

## The source

Three agents, with about 840 restores or exports and 740 standby scans, none wrong. The faults were pauses, CPU starvation and kills of agents, blocked ports between them, an older spool during a shard's move,
namespaces that were created again while the link flapped, an eviction at 5 MB/s, and net changes during moves. One run was stopped before its final checks. The one find is [a needless breach](bug-full-shard-discards-log-of-small-tenant.md).

The replay of held batches was tested lightly, and the link's pacing not at all. Leads, all but the first by reading:

- With capture 60 s behind, no net changes were made, although nearly all writes were overwrites.
- An agent's own pause counts toward `capture.stall-timeout`.
- `PeerServer` accepts 256 connections, and each peer has 48 readers, so seven agents could suspend the holding of batches.
- `BatchReplay` bypasses `LargeEntryBudget`.

## The remote site

Three servers, with moves of the marks' region, WAL rolls, a killed RegionServer, a DataNode with hung syncs, backdated puts, and two servers killed during promotions and fulls. All 238 comparisons at sync points and two restores matched.
A late hedged write after an erasure was not tried.

## The 9,496 violations of the 500 GB standby

Its conditions were repeated with three remote hosts, two replicas, scattered updates and a running full. Two DataNodes were then destroyed.

| run | result |
| --- | --- |
| Store files lost blocks too. | The regions stayed offline, and the tenants were `stalled`. |
| Only one open WAL lost both replicas. HDFS closed it as empty after the NameNode's restart. | **Both standbys were `healthy`, with about 6,000 wrong rows each,** and a promotion printed the loss `none`. |

So those faults could give a wrong standby without a report: nothing noticed a standby's lost WAL. That does not prove the cause of the large run, whose standby was 25 minutes behind and was compared with the final record, which alone gives violations.
