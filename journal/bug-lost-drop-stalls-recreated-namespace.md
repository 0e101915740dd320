# An older spool kept a dropped tenant id for ever

- **Found by:** the simulation (store swaps, seed 68 with other storage calls than today's), and a trace by a developer (a model).
- **Symptom:** A namespace was dropped and created again, and an older copy then replaced the spool. The source sealed the new namespace's log under the dropped id, the remote site refused it, and the tenant never got a backup.
- **Cause:** A shard's commit removed the drop after the rollback. The successor's id was not yet recorded outside the spool, so nothing at the source showed that the id had ended. A changed directory id cannot show it, because a move of HBase's root directory changes that too.
- **Fix:** A receipt says that the tenant's log has ended with a drop. If it refuses log for that reason, one commit turns the queue into a gap and ends the id. The namespace then gets a new id and a baseline.
- **Cost:** One optional byte in the receipt, which older agents ignore. A namespace without any change after the rollback's gap keeps the dropped id until its first one.
- **Test:** `LogShippingTest.idThatTheRemoteSiteKnowsAsDroppedEndsAtTheSource`. It failed with the fix disabled. Seed 68 passes with this fix alone on the commit at which it failed.
