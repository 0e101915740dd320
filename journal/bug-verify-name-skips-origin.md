# `verify` of a promoted tenant skipped its earlier backups

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** With the fulls from before a promotion deleted, `verify NAME --deep` printed `ok`. `restore NAME --time T`, for a time before the promotion, then failed.
- **Cause:** The name resolves to the promoted copy's id. A restore by name also reads the origin's id, but the verification did not.
- **Fix:** A verification by name checks both ids, and reports them as one tenant.
- **Cost:** It reads the origin's objects too.
- **Test:** `BackupRoutesTest.verificationOfAPromotedCopyFindsDamageInItsOrigin`.
