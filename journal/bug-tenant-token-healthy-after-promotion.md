# A tenant's token reported unprotected writes as protected

- **Found by:** an independent tester (a model).
- **Symptom:** After a promotion, `status --check`, `wait` and `restore` succeeded on the source's idle log.
- **Cause:** The token replaces the name with the source's id, which bypassed the divergence.
- **Fix:** The token's recovery point stays at the promotion, its status is `stalled`, and its restore by name refuses diverged cuts.
- **Cost:** None.
- **Test:** `PromotedScopeTest`, `CopyReconcilerTest.divergedCutIsNotTheTenantsHistory`.
- **The tester's script:** passes.
