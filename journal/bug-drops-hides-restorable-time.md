# `backup drops` hid a restorable time while another table had a gap

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** After a rename by cloning a snapshot, the old table's drop had no restore time, and a third table's dropped family was not listed.
- **Cause.** The listing asked whether every table was restorable before the drop.
- **Fix.** It asks for the operation's own table. A namespace's drop still needs all of them.
- **Test.** `TableGapTest.dropHasARestoreTimeUnlessItsOwnTableHasTheGap`.
