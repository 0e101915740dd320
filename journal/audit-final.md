# Final audit

The auditor, a model, wrote none of the audited code and none of the fixes. It read the product code and
the changed tests of the commits from 35310bf to 1cce3bc against HBase's source, except most of
`tallow-bench` and two commits of renames.

## Method

The distribution archive was unpacked outside the checkout and started with `tallow dev up`: two
RegionServers, three DataNodes and two daemons at each site, and a `log.cap` of 300 MB. A separate program
on the stock HBase client, which is not in the repository, read each row before and after each write. A copy
passes if each row has a state between the last write acknowledged before the cut and the last one begun
before it, with every version's timestamp and value. There is no tolerance for clocks. The exceptions are:

- A cell that the source was seen to change without a write may differ, as
  [documented](../docs/guarantees.md#cuts). That excused at most 6 of a run's 25,000 to 62,000 row comparisons.
- A cell that expired between the cut and the row's read is not compared.
- Around a schema change, rows are compared under the lower limits: 4 to 13% of the comparisons.

Ten tenants had puts, `SKIP_WAL` puts, backdated puts, overwrites, four kinds of deletes and bulk loads, beside
flushes, compactions, moves, splits and merges. Their families had LZ4, ZSTD, MOB, family and cell TTLs,
`KEEP_DELETED_CELLS` and `NEW_VERSION_BEHAVIOR`. Two raised and lowered `VERSIONS` or `TTL` every 12 to 25 s.
The faults were kills and pauses of agents, servers, masters, RegionServers, DataNodes, ZooKeeper and NameNodes.
The machine was shared, at a load of 30 to 360.

| run | commit | faults | writes | bulk loads | schema changes | scans | scans with a wrong row | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | a522dfc, without LZ4 and ZSTD | 22 | 89,957 | 296 | 41 | 232 | 1 | 1 to 5 |
| 2 | about 766311a, without the outage | 22 | 44,972 | 88 | 31 | 108 | 1 | 1 to 4 |
| 3 | d2a184f | 23 | 76,361 | 190 | 35 | 266 | 2 | 1 to 5 |
| 4 | 8039375 | 23 | 73,292 | 209 | 46 | 278 | 2 | 1, 3 to 6 |
| 5 | 1cce3bc | none | 50,696 | 91 | 17 | 188 | 0 | 4, 7 |
| 6 | 1cce3bc, without the long full and the outage | 22 | 29,580 | 44 | 11 | 121 | 0 | none |

Nine more scans of run 1, before the program knew the first exception, and one of run 3 were traced to that
exception in the record and the logs. The check can fail: in run 4 it rejected 207 of 278 cuts that were
shifted by 0.5 s, and 118 of 127 standby scans with the sync point moved to the scan's end. A shifted cut
is still right if the tenant wrote nothing meanwhile.

A second program made 135 random changes of `VERSIONS`, `MIN_VERSIONS`, `TTL` and `KEEP_DELETED_CELLS` on
d2a184f, some of disabled or MOB tables. All 166 scans of restores and standbys equalled the source, with no gap.

## Promise by promise

Figures are those of runs 3, 4 and 5.

| promise | evidence | result |
| --- | --- | --- |
| P1, exact restores | 385 restores of backups, times and latest cuts, a sixth with `--keep-ttl` | **Not fully met**: finding 6 was fixed only afterwards. Also violated by finding 1, until 1cce3bc |
| P1, refusal | 22 refused times | Each lay in a reported gap |
| P2, ancestors and expiry | 42 fulls and 37 incrementals expired, then 48 restores and `verify --deep` | Held. The newest full refused to expire |
| P3, cap | 330 MB written in each outage; at most 200 MB in `status` and 206 MB in the spool | Held. Only the writer breached, and it was reported 19 to 39 s into the outage |
| P4, standby | 341 scans against the sync point | Held |
| P5, recovery point | At most 20 s old during a full on an 8 Mbps link, and 304 s under faults. Every tenant and standby was current 12 to 39 s after the outage | Held |
| F1, overlapping backups | Three incrementals and three splits inside a full of about 50 s, in each run | Held |
| F2, outage | As P3; other tenants were restored to times inside the outage | Held, at this size |
| F3, isolation | Another tenant's incrementals took 3 to 7 s during that full | Held for ten tenants |
| Promotion | With the link down, the copy had every write up to the printed sync point. It refused writes before, and the source afterwards | Held |
| Failback | Under load; the source then equalled the copy's last acknowledged state | Held, in 29 to 55 s |
| Raised limits | About 50 raises under load, some across a master's death | Held; none caused a re-baseline |

In run 4, a RegionServer stopped while the NameNode was down. Every tenant had a reported gap, as
[documented](../docs/internals/plugin.md#failures).

## Findings

| | finding | fix |
| --- | --- | --- |
| 1 | **Wrong restore.** Under `NEW_VERSION_BEHAVIOR`, a full lacked a version that HBase [shows again after an overwrite](plugin-exact-columns.md#snapshots-have-no-resets). | 1cce3bc. The reproduction failed for all 16 placements of flushes before it, and for none after |
| 2 | A false `chain_mismatch` if cells expired during the snapshot. | 12db9e2 |
| 3 | A false `chain_mismatch` under `KEEP_DELETED_CELLS`, for deleted puts that only the chain still had. | 1cce3bc, which exempts every row with such a tombstone |
| 4 | A version delete during a bulk load does not rewrite the uncovered version. The load's compaction then drops it at the source, and copies keep it. A later full reports `chain_mismatch`. | [After the audit](plugin-load-order.md) |
| 5 | `RunningLoad.isOrderIrrelevant` throws for the `.top` and `.bottom` files into which HBase's loader splits a file. Since 766311a, only a region that cannot flush reaches it. The table is invalidated and the file is not held; once it was deleted before capture, which gave the tenant a reported gap. | [After the audit](plugin-load-order.md#split-files-and-failed-hooks) |
| 6 | **Wrong restore.** A promoted copy's full lacked a cell whose TTL ended 392 ms after the cut. It was seen once. The inferred cause is a flush or compaction between the cut and the snapshot. | [After the audit](disaster-exact-cuts.md#cells-that-expire-just-after-the-cut) |
| 7 | One `chain_mismatch` of a family with `TTL` and `VERSIONS=3`, 13 s after its `TTL` was raised. No checked copy of that table was wrong. | [After the audit](fulls-expired-tombstones.md): a false alarm |
| 8 | By reading: a region that opened on a full spool would have had a gap again. | Before it reached the main branch |

## Changed tests and checks

| change | verdict |
| --- | --- |
| `CapIT.pluginEnforces*` allows the archive 25% of the cap plus the loan | Less strict, by exactly the new budget. The check of the whole cap and the required gap are unchanged. |
| `CapIT.pausedTenant*` writes 8 MB instead of writing until `status` shows 6 MB | Not less strict: the assertions are the same. The workload changed after a failure under load, in which the test could breach the cap by itself. |
| The history checker requires a cause for each change without a write; three `RowRecordTest` cases have one | Stricter about the source. It now also excuses copies for such a change that coincides with a write to another column. |
| `WalSourceIT` expects one invalidation fewer; `TableChangeIT` expects none for raised limits or a load during a flush | Not less strict: copies must still equal the source, and a read-only table keeps the former case. |
| `RandomHistory` selects the families of its time-range scan by their `VERSIONS` | Stricter: the same two, and a third after the raise. `RestoreDifferentialIT` also gained a cut and forbids re-baselines. |
| Fuzz targets accept `NewerFormatException` and `UnsupportedWalException` | Slightly less strict, following the new errors. A damaged WAL header that claims encryption or an unknown codec now stalls capture instead of leaving a gap. |
| `DocumentFormatTest` expects `NewerFormatException` | Not less strict. |
| `StandbyApplierIT` expects no epoch renewal by default | Not less strict: it still tests a configured interval. |
| The traffic checker scans 16 ranges at once | Not less strict: the outer ranges are unbounded, and `HistoryCheckerIT` plants rows at the edges. |
| `InstallGuide` allows a command 20 minutes instead of 10; on four cores or fewer, the demo is smaller and nodes run without C2 | Less strict. No assertion changed, but such a host tests 4 tenants and one process of each kind. |
| The week's simulation has its own class; shared set-up and restore checks | No assertion changed. |

## Not audited

- 400 tenants, large tables, and the published figures.
- S3, Kerberos, encryption in HBase, power loss, clock skew, a full spool, corrupt objects and rolling upgrades.
- The cap with every agent down, and so the plugin's loan, other than by reading.
- Increments, appends, conditional writes, the empty qualifier, time-range scans, grants, quotas, and snapshot operations.
- The README's two commands from a fresh clone.
