# Audit of the second release

The auditor, a model, wrote none of the audited code. It wrote the two fixes below, which nobody else
has reviewed. The audited commit is 446037d.

## Method

The distribution archive was unpacked outside the checkout and started with `tallow dev up`: two
RegionServers, three DataNodes and two Tallow daemons at each site, and a `log.cap` of 300 MB. A
separate program on the stock HBase client, which is not in the repository, logged each write's start,
its acknowledgement and the row that it read back. A copy passes if each row has a state between the
last write acknowledged before the cut and the last one begun before it, with no tolerance for
clocks or compactions. With every cut shifted by one second, the same check rejects 105 of the 126 scans.

The run had 108,122 writes to four tenants: puts, `SKIP_WAL` puts, and row, family, column and version
deletes, beside 159 flushes, compactions and moves. It killed an agent, a server, a RegionServer at each
site, a master and a DataNode, and paused an agent, a server and a RegionServer for 14 s. It is one run of
seven minutes, with the dev cluster's short intervals.

## Promise by promise

| promise | evidence | result |
| --- | --- | --- |
| P1, exact restores | 34 restores of backups, 12 times and 4 latest cuts, and one table inside another's gap | Held |
| P1, refusal | A time in a cap gap, and one in a table gap | Refused, with the cause |
| P2, ancestors and expiry | Two fulls and an incremental expired; 10 of the 34 restores are of that tenant, afterwards. `verify --deep` passed. | Held. The newest anchor refused to expire |
| P3, cap | 360 MB written in a 35 s outage. Of 61 samples, the greatest had 187 MB in `status` and 171 MB in the spool's HDFS directory. | Held. Only the bursting tenant breached, and was reported 12 s after the link failed |
| P4, standby | 65 scans under load against the sync point, and 4 final scans | Held |
| P5, recovery point | At most 9 s old during a full on a 6 Mbps link, and 23 s under faults. Every tenant and its standby were current 14 s after the outage. | Held |
| F1, overlapping backups | Three incrementals began and ended inside a 47 s full, with three splits, two moves and an agent's death | Held |
| F2, outage | As P3; two other tenants were restored to times inside the outage | Held, at this size |
| F3, isolation | Another tenant's incrementals took 4 to 8 s during that full | Held for four tenants; not audited at 400 |
| Promotion | With the link down, the copy had every write up to the printed sync point. It refused writes before, and the source refused them afterwards. | Held |
| Exact full of a promoted copy | One full during 190 puts | Held |
| Tenants read what they wrote | Each read-back against a model of one family; in the other, no cell changed without a write | Held |
| Table fulls | Six random sequences of 24 snapshots, clones, snapshot restores, truncations, drops and schema changes, three of them during kills and an outage. Of 288 restores of a tenant or a table, 212 equalled a scan of the source and 76 were refused for a gap. 32 standby scans equalled the source. | Held. The refusals were not compared with the events' ranges |

A repeat on 84edc7a, which has the same product code, left out the random sequences and three of the faults.
It had 91,024 writes, and all 96 scans passed. The later change of `link.send-buffer`'s default (cbf3749)
was not audited. The [fault campaign](../docs/fault-campaign.md) reports its own failures on the audited commit.

Not audited: failback, bulk loads, TTLs, MOB and `NEW_VERSION_BEHAVIOR` on a cluster; S3, Kerberos, power
loss, clock skew, the run format's codecs and the published figures. The code that was read is the
plugins' flush, compaction, delete, bulk-load and cut hooks, table gaps, the standby's steps and the version
gates. It was compared with HBase's source only.

## Findings

| | finding | fix | test |
| --- | --- | --- | --- |
| 1 | **Wrong read at the source.** Under `KEEP_DELETED_CELLS`, the plugin's flush dropped a covered column tombstone whose puts were in another file. A tenant's time-range scan then showed deleted cells that stock HBase hides. | 812d5cd | `VersionLimitTest.tenantReadsEqual*` |
| 2 | By reading: one batch of version deletes held every value that it uncovered in the RegionServer's heap, without a bound. | 06c6a2a | `UncoveredVersionsTest`; on the cluster, an 80 MiB batch succeeded and its table was re-baselined |
| 3 | **Open.** By reading: a server takes a run of a newer format for damage, and records a permanent gap. The upgrade guide offered a rollback that would do so, and the version gate sees only live processes. This release's reader does the same to a future format. | The guide warns | none |
| 4 | The plugin's changes to flushes, compactions and durability also apply to excluded namespaces, and the kept tombstones hide backdated puts until the TTL. Neither was stated. | `docs/plugin.md` | none |

After the remote master was killed, two standbys were `stalled` for 3.5 minutes. The cause is HBase's: its
RegionServers retried a transition report 66,000 times, and then slept for 200 s.

## Changed tests and checks

| change | verdict |
| --- | --- |
| `HistoryTable` reads a mismatching row at the source again | Less strict, and within the documented exception: the copy must still have a state that the source showed. But the checker accepts any change without a write and counts none, so it cannot notice a plugin that loses a cell at the source. The comparison with a stock region in `VersionLimitTest` covers that for rising timestamps. |
| `RestoreDifferentialIT` uses files of one block | Less strict, and justified: HBase's own scan is wrong otherwise, and `docs/plugin.md` states that limit. No test now compares these families across several blocks. The test also gained a cut, and flushes of the standby. |
| `CaptureBacklogIT` expects no cell | Not less strict: the source's answer changed, and all three copies are still compared. The former case, which a 0.1.0 log can hold, keeps only a unit test. |
| `CaptureBacklogIT` writes incompressible data | Not less strict: batches are compressed now, so JSON would no longer overfill their 30 MB. The test does not assert that they filled. |
| `TableChangeIT` holds a flush until the load waits for it | Not less strict: no assertion changed, and the set-up now waits for the intended overlap. |
| The campaign's audits since 06f258d | Stricter: a RegionServer's death no longer justifies a gap. |
| `RollingUpgradeTrial` stops HBase with SIGTERM | Less strict, after a failure, and the guide gained that requirement after the same failure. Acceptable, since the gap was reported and is the 0.1.0 plugin's. A crash under mixed plugins is now untested. |
| Three simulation invariants exempt excluded namespaces | Acceptable. Only one scripted test excludes any, and it asserts their windows and recovery points itself. The order invariant skips only writes from before the tenant id. The other two exemptions outlast the exclusion. |
| The released fixture records restores that the checker accepted | Acceptable as a test of compatibility; it is no evidence of exactness. The one differing cell is explained in [released-fixture.md](released-fixture.md). |
| `StandbyApplierIT`'s H3 sets `standby.check-interval` to an hour | Not less strict: it makes the write meet the fence, which is what the test asserts. |
