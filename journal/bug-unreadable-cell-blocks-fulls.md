# A cell that HBase cannot read keeps its tenant's fulls from completing (open)

- **Found by:** a developer (a model), on a cluster; it was a documented limit.
- **Symptom:** A MOB file was deleted, and the source's `Get` of its cell failed. The next full stayed `running`, and took a new snapshot every 4 s. Each `snapshot_restart` named the cell, but `status` said `healthy`. Incrementals of the earlier chain completed, and restored every row, the lost value included. The full completed 5 s after the row was deleted.
- **Cause:** A full has every cell of every table, and a missing file only renews the snapshot.
- **Fix:** None. Without the value, no full restores its cut with every row, so it may not be complete. One that omitted the cell would also report `chain_mismatch`, reload the standby and let the earlier chain expire, which destroys the last copies of that value. Two ways are untried, and both need a new kind of manifest or request: taking the value from the earlier chain, which cannot help a first baseline, and completing the other tables alone.
- **Tried:** A table gap, in the simulation. With an `InvalidateTable` for the damaged table, the full still did not end, because it keeps reading that table. The earlier chain also got an open gap for the table, which only a full of the unreadable table would end. That withdraws the only cuts that have the value, so it is worse than the bug.
- **Test:** `FullSimulationTest.fullCompletesDespiteACellThatTheSourceCannotRead`, which is expected to fail.
