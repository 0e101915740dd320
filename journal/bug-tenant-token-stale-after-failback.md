# A token from a promotion restored old data after the failback

- **Found by:** an independent tester (a model).
- **Symptom:** A tenant's token was created while the tenant was promoted. After the failback, its `latest` restore lacked all later writes, without a warning. A token of a destroyed source did the same during and after the promotion, because its newest cut was the sync point.
- **Cause:** A token is bound to one id. `Branches.requireUndivergedCut` refused only cuts inside a divergence, not the newest cut of an id that another has succeeded.
- **Fix:** A token's `latest` restore by name is refused once another id has later writes, and the status of a finished promotion's token has a problem. Backup ids, times and the full tenant id still restore.
- **Cost:** Such a tenant needs a new token.
- **Test:** `LineageTest.newestCutOfAPromotedCopyIsRefusedAfterItsFailback`, `newestCutOfALostSourceIsRefusedAlthoughItPrecedesThePromotion`, and `PromotedScopeTest.tokenOfAPromotedCopyReportsItsFailback`. All failed with the fix disabled. On a cluster, the restore was refused and `status --check` failed after a failback.
