# A full repository refuses promotions (open)

- **Found by:** an independent tester (a model).
- **Symptom:** With the repository's space quota exhausted, a promotion gets 503.
- **Cause:** A promotion commits an epoch, its progress and a new catalog and key to the repository. Those commits fence paused servers.
- **Fix:** None. Two designs were examined, and neither was built. A reserve that a server deletes does not help when the quota is below the stored size. Commits in a second store, as for [restores](bug-full-repository-refuses-restores.md), would split a catalog's single commit point, and a copy of the repository would lack them.
- **Cost:** None.
- **Test:** `RestoreFaultTest.fullRepositoryAcceptsAPromotion` is expected to fail.
- **The tester's script:** logs the refusal.
