# A commit into an emptied repository stalled its tenant

- **Found by:** an independent tester (a model).
- **Symptom:** The repository was emptied while a commit was in flight, and the only server died. The tenant stayed `stalled` instead of getting a new baseline.
- **Cause:** Without a key, the stray commit was never superseded, and `KeyRing.requireNoLostKey` refused a new key.
- **Fix:** A history has a first commit, consecutive commits, or a checkpoint and a commit. The unreadable objects of a log with none of these are strays, and do not prevent a new key. A catalog that lost only its key is still left alone.
- **Cost:** None.
- **Test:** `EmptiedRepositoryTest`.
- **The tester's script:** passes.
