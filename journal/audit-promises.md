# Audit of the promises

The auditor, a model, wrote none of the audited code. It wrote the fault campaign and the fixes
below, which nobody else has reviewed. Method: `tallow bench faults` (stock clients, documented
commands), and a reading of capture, the sequencer, spool, commit log, catalog, retention, fulls,
restore and the standby fence. Link scheduling, the run format, the visibility resolvers, failback and
authentication were not read.

## Runs

The machine was shared, at a load of 35 to 280, which cut the rate to about one fault every two
seconds. No run reached 1,000 faults, and only the last was left to finish. Check counts are those at
the last complete round.

| seed | code | faults | backups judged of completed | findings |
| --- | --- | --- | --- | --- |
| 1 | before 0c38930 | 237 | 28 of 43 | 3, 4 and 5 below |
| 2 | about 799b7f3 | 278 | 34 of 107 | a gap from an aborted compaction |
| 4 | about 9af7fa3 | 25 | 53 of 53 | 1 |
| 5 | about d3158f2 | 311 | 39 of 74 | 2 |
| 6 | about 71d4de3 | 209 | 11 of 24 | none |
| 7 | ae7c25f plus the fix of 2 (b565ab0) | 260 | 83 of 83 | 9 and 10 |

Later commits, among them failback, holds and the standby's marks, have had no campaign.

## Promise by promise

Results are those of seed 7 unless stated.

| promise | evidence | result |
| --- | --- | --- |
| P1, exact restores | 83 backups, 25 sampled times and 6 final restores | Held. Violated with seed 4 (finding 1); the same phase passed after the fix |
| P2, ancestors and expiry | Backups restored across gaps and a rollback; `Retention` and `Collector` read | No fault found. The campaign expires nothing |
| P3, cap and breaches | 981 samples; with seed 4, 68.5 MB of 100 MB in an outage, and only the bursting tenant breached, reported within a minute; every refused time lay in a reported gap | Held. Finding 3 was a path to an unreported loss |
| P4, standby | 79 sync points and 6 final scans | **Not met**: finding 10 is open. Also violated with seed 5 (finding 2) |
| P5, recovery point | Current within 120 s after every round with no operator action | Held. A target of 60 s is missed during rounds, as expected |
| F1, overlapping backups | Incrementals and fulls under splits, merges and moves | Held, but these fulls last seconds; `EndToEndIT` has the long one |
| F2, outage | Seed 4's outage | Held, at a cap of 100 MB |
| F3, 400 tenants | Six tenants; flipped bits never affected another tenant | Not audited at scale |
| Tenant writes go on without Tallow | 3,593 requests in 30 s, and a new table | Held |
| A corrupt object is never restored | 4 flips in data, 5 in the catalog | Held, after finding 6 |

## Findings

| | finding | fix | test |
| --- | --- | --- | --- |
| 1 | **Wrong restore.** With the spool full, a RegionServer recorded a new table's region 32 ms before the master recorded the table. The creation was ordered after the region's entries and past the next full's start, so that complete full restored the table nearly empty. | 71d4de3 | `PluginFaultIT`; the race is not forced |
| 2 | **Wrong standby.** After a repository rollback, old log was replayed over newer rows, and deleted cells came back. | b565ab0 | `StandbyApplierIT` |
| 3 | HBase stops coprocessors at the start of a shutdown. The plugin closed its writer then, so later WAL rolls and losses could not be recorded. Seen as gaps of all tenants. | 3b0c49e | the campaign's SIGTERM only |
| 4 | Plugin records needed a DataNode pipeline, so one hung DataNode could cause a gap. They are extended attributes now. | 3b0c49e | `PluginFaultIT` |
| 5 | A false `standby_data_loss`. By HBase's source, the master's namespace cache can return to an older descriptor; that cause is inferred. | 799b7f3 | none; it did not recur |
| 6 | One flipped bit made a commit log unreadable. Two objects would need a second, non-atomic create, so one object holds two copies. | 922b0f0 | `StoreFaultTest` |
| 7 | **Data loss**, by reading: Hadoop reports a closed NameNode connection as `EOFException`, which was taken for truncation. The intact segment became a gap and was deleted. | 922b0f0 | `StoreFaultTest` |
| 8 | By reading: a failed write of the plugin's backlog flag was never retried. | 0c38930 | none |
| 9 | An agent could not start on a full spool. | 5a5753c | `FullSpoolTest` |
| 10 | **Wrong standby row, open.** In a `VERSIONS=1` column, a put that had been masked reappeared at the source after a delete of the latest version; 10 s later the standby lacked it. Standby regions were splitting and the applier was replaying a step. | none | none |
| 11 | A command failed when its process died, though another was running. | 7a0ec46 | `ApiServerTest` |

The campaign's rule for gaps was widened once, after seed 2: it accepts a gap from a RegionServer that
died while committing a major compaction, because that purge is in no WAL. The history checker was not
changed.

## Seen by reading, not fixed

- After `chain_mismatch`, the older backups stay listed as complete.
- If the source's whole HDFS, spool included, returns to an older state, only the next full notices.
- A commit that is missing, or damaged in both copies, still makes that log unreadable.
- An object that is missing for a moment, as while a repository is being copied, becomes a permanent gap.
- Staging files of crashed agents stay for ten minutes and are not counted against the cap.
- The standby's master checks DDL against the same cache as in finding 5.
- The standby's marks could detect a repository rollback exactly, and replace `standby.epoch-interval`.
