# A full repository refuses restores and promotions (open)

- **Found by:** an independent tester (a model).
- **Symptom:** With the repository's space quota exhausted, both requests got 503.
- **Cause:** The audit entry, the job, its pin and the promotion's record must be durable in the repository before they take effect.
- **Fix:** None was implemented. A reserve that a server deletes does not help when the quota is below the stored size, as in the tester's script, and backups would compete for the freed space. Skipping the writes would allow unaudited changes and unrecorded promotions. A fix needs a second durable store for them.
- **Test:** `RestoreFaultTest.fullRepositoryAcceptsARestore` is expected to fail.
- **The tester's script:** not rerun.
