# `tenant remove` broke the chain of a tenant that ran at the remote site

- **Found by:** an independent tester (a model).
- **Symptom:** With a rebuilt source, the command gave the live tenant a gap.
- **Cause:** It was refused only for a promoted copy and its origin.
- **Fix:** It is refused whenever the remote site is the writable one.
- **Cost:** None.
- **Test:** `ForcedPromotionTest.tenantThatRunsAtTheRemoteSiteIsNotRemovedForTheSource`.
