# Closing audit

The auditor, a model, wrote none of the audited code and none of the fixes. It read the product code and the changed tests of
the commits from 32eeb6c to 224b1b0, and checked the bulk-load and expiry changes against HBase's source.

**No copy had a wrong row.** Three minor findings are open.

## Method

The cluster, the program, the faults and the three exceptions are those of the [final audit](audit-final.md#method). The program,
which is not in the repository, gained:

| addition | purpose |
| --- | --- |
| Increments, appends and conditional writes | Not audited before |
| A load every second beside version deletes; two loads that race with puts and version deletes of their own keys, compared between rounds | Former finding 4 |
| Split files loaded into a `READONLY` table | Former finding 5 |
| Eight fulls of a promoted copy with expiring cells, under continuous flushes and major compactions | Former finding 6 |
| A full after each change of a `TTL` | Former finding 7 |
| Every agent down while 60 MB, and then 330 MB, are written | Not audited before |
| Flipped bits in, and deletions of, log parts and chunks, which are then put back | Not audited before |
| In run 3, puts under tombstones, with continuous compactions and 36 fulls | Finding 4 below |

| run | code | faults | writes | bulk loads | schema changes | scans | scans with a wrong row | findings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 5cbd0e9, without the long full | none | 261,668 | 1,234 | 82 | 573 | 0 | 4 to 6 |
| 2 | 80fbb68, without the long full, the outages and expiry | 22 | 25,770 | 55 | 6 | 125 | 0 | none |
| 3 | 224b1b0 | 22 | 275,705 | 978 | 74 | 593 | 0 | 5 to 7 |

The machine was shared, at a load of 40 to 210. Of run 3's 145,300 row comparisons, 3 were excused for a cell that the source changed
without a write, and 5% used the lower limits of a schema change. The check can fail: it rejected 509 of 758 cuts that were shifted by
0.5 s, and 193 of 198 standby scans with an overstated sync point. A shifted cut is still right if the tenant wrote nothing meanwhile.

## Promise by promise

Figures are those of run 3, with 14 tenants.

| promise | evidence | result |
| --- | --- | --- |
| P1, exact restores | 379 restores of backups, times and latest cuts. The source unmasked 3,040 puts, and no copy needed the exception for one | Held |
| P1, refusal | 7 refused times | Each lay in a reported gap |
| P1, damage | `verify` reported five of six damaged objects; by its time, the sixth was a part that compaction had replaced. 30 of 64 backups failed, and all completed again after the repair. 6 restores beside the damage and 6 after it | Held |
| P2, ancestors and expiry | 44 fulls and 25 incrementals expired, then 16 restores and `verify --deep` | Held. The newest full refused to expire |
| P3, link down | 330 MB written; at most 185 MB in the spool, of 300 MB | Held. Only the writer breached, reported 14 s into the outage |
| P3, agents down | 62 MB were held, and a time inside that outage was restored. Of 330 MB, 135 MB were held | Held. The loss was recorded 2 s after HBase archived the WAL, but see finding 7. Every tenant had a gap, as documented |
| P4, standby | 212 scans against the sync point | Held |
| P5, recovery point | At most 3 s old during a full on 8 Mbps, 27 s under faults, and 174 s around the agents' outage. All were current 11 s after the link returned, and 56 and 98 s after the agents did | Held |
| F1, overlapping backups | Three incrementals and three splits inside a full of 50 s | Held |
| F2, outage | As P3; other tenants were restored to a time inside the outage | Held, at this size |
| F3, isolation | Another tenant's incrementals took under 4 s during that full | Held for 14 tenants |
| Promotion, failback | The copy had every write up to its sync point, and its fulls were exact. The failback took 47 s under load | Held |

The former findings 4 to 7 recurred in no run. In run 1, loads that met a closing region invalidated two tables, as
[documented](../docs/internals/plugin.md#bulk-loads).

## Findings

| | finding | fix |
| --- | --- | --- |
| 1 | By reading: `MaskedCells` carried tombstones from one row to the next, and selected expired puts, whose MOB files may be deleted. | Before it reached the main branch |
| 2 | By reading: a restore of a table with a name over 222 bytes completed without rows if its kept files had been deleted. | c717b1a |
| 3 | By reading: a drill that timed out kept its staging tables for a day, and a resume published a namespace that nothing dropped. | c717b1a |
| 4 | A `chain_mismatch` when a purge unmasked a put during the snapshot. | 80fbb68 and 5972f26 |
| 5 | **Open.** Under `NEW_VERSION_BEHAVIOR` with `KEEP_DELETED_CELLS` and `VERSIONS=2`: put versions 1, 2 and 3, delete 3, overwrite 2. The source later shows 1 again without a write. Copies keep the earlier answer, and two fulls of run 1 reported `chain_mismatch`. This caused run 3's three excused comparisons. | Inside the documented exception; stated in `docs/plugin.md` |
| 6 | **Open.** After the plugin released WALs, the gap grew while the restarted agents caught up, to 60 and 103 s after the release. Run 1 had up to 23 `rebaseline_started` events for one breach. Each full of a promoted copy also adds a `rebaseline_complete`. A tenant's log keeps 200 events. | none; the whole gap is reported |
| 7 | **Open.** With every agent down and a load of 170, `tallow events` lacked a recorded breach. A second call showed the probable cause: its read of the spool timed out. It warns on standard error and exits with 0. In run 1 it listed the breach. | Stated in `docs/cli.md` |
| 8 | The manual kept a removed limit on table names, and lacked an upgrade step: a `tenants.NAME` key with an impossible name, which 0.1.0 ignored, now stops a process. | bc496b9 |

## Changed tests and checks

| change | verdict |
| --- | --- |
| The `format-2` fixture was written again, although its test says never to do that | Less strict: no test opens the former one, which no release wrote. It passed `ReleasedFormat2IT` once on 224b1b0. The new one has more features, and that of 0.1.0 is unchanged. |
| Property tests have a fixed seed; `FuzzIT` has fixed inputs | Each run is as strict, but repeated runs no longer explore. |
| `LinkTransportTest` retries its valid connection; `StandbyRowCases` waits 2 min instead of 10 s | Less strict only about time. The refusals are unchanged. |
| `chain_mismatch` ignores cells that expire before the cut, and rows with a masked cell | A less sensitive alarm. Digests still cover those cells, and each new test has a case that must raise it. |
| `TableChangeIT` no longer expects a re-baseline for a put that shares a load's key | Stricter: `BulkLoadCases` tests both orders, requires equal copies and forbids the re-baseline. |
| The test of a loaded version tombstone moved out of `SourceScenarioIT`, whose race now forbids a re-baseline | Stricter. |
| `ManyTenantsIT` flushes before its queued full, and reads the phase later | Stricter: the full must stay queued. |
| Its expected write rate starts with the agents | Not less strict: the tolerance is the same. |
| `MonitoringIT` kills its server after the target has passed, and reports from the kill | Not less strict: the assertions are the same. |
| `HazardIT.h9*` waits for each archived file; the dev cluster refreshes its snapshot cache every 10 s | Not less strict: more files must be cleaned, within the same timeout. |
| The dev cluster's ZooKeeper uses Netty; `PluginFaultIT` and `SourceScenarioIT` wait for a killed master's session | No assertion changed. They no longer restart a master inside its predecessor's session. |
| `DifferentialFullIT` waits for compactions; `InstallationIT` waits for a response | Not less strict. |
| `RestoreJobIT` has names of 222, 223 and 255 bytes instead of 200; `KerberosIT` requires SASL; `CappedSpoolTest` has a second order | Stricter. |

## Not audited

- 400 tenants, large tables, and the published figures.
- S3, Kerberos, encryption in HBase, power loss, clock skew, a full spool, and a killed NameNode.
- Rolling upgrades, chunk indexes, long table names, resumed restores and misspelled retention keys, other than by reading.
- Cuts inside a race of loads and writes of the same keys; loads of several families, or with tombstones.
- The empty qualifier, time-range scans, grants, quotas, and snapshot operations.
- The README's two commands from a fresh clone, and the style of unchanged code.
