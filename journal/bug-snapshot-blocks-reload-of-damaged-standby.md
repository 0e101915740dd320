# A standby's snapshot hung on a lost file, and blocked the table's reload and promotion

- **Finder.** An independent tester (a model).
- **Symptom.** A reloaded standby lost the target of a link. After `standby_data_loss` it got no sync point, and a promotion timed out.
- **Cause.** The server scrubbed a table only after its snapshot. HBase retries a region's snapshot without limit and refuses an abort, and the reload's disable waited behind it.

| option | verdict |
| --- | --- |
| Scrub before the snapshot | Chosen, but it leaves the time between the scrub and the region's flush. |
| Retry the region's procedure, as for a full | Insufficient: the file stays missing. |
| Fail the parent procedure | Rejected by reading: `SnapshotRegionProcedure.rollback` throws for an unfinished child. |
| Call `remoteOperationCompleted` | Rejected by reading: it is dropped while the region is offline, because the procedure has no event then. |
| **Mark the snapshot as corrupted, and its region procedures as answered** | Chosen for the remaining time. Each ends when it next runs, and HBase rejects the snapshot by its ordinary path. |

- **Fix.** `SnapshotKeeper` scrubs first. The master's plugin aborts a standby's snapshot in which no region has finished for 60 s (`SnapshotAbort`).
- **Cost.** One more scrub for each snapshot, and two more private fields of HBase. A table with a region that needs over 60 s to flush gets no snapshot.
- **Not covered.** A region procedure that waits for the lock of a region in transition ends only after that transition. The snapshots of fulls are not aborted, because `full.snapshot-timeout` lets them take longer.
- **Tests.** `SnapshotSelectionTest.tableWithAMissingFileStartsNoSnapshot`, and `BlockedDdlCases` in `StaleTableIT`.
