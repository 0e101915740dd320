# `promote --keep-copy` applied the log that a hold kept out

- **Found by:** an independent tester (a model).
- **Symptom:** The dry run printed the held sync point, and the promotion applied the later deletes.
- **Cause:** The flag skipped only loads.
- **Fix:** A held copy is promoted at its sync point. Without a hold, the dry run prints the end of the log that will be applied.
- **Cost:** None.
- **Test:** `StaleTableIT.keptCopyOnHoldIsPromotedAtItsSyncPoint`.
- **The tester's script:** passes.
