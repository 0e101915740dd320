# A held or disabled standby missed a promotion that the repository had lost

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** A tenant on hold, or with `policy.standby: false`, was promoted, and the repository was emptied. The tenant was `healthy`, and a new backup of its fenced source had none of the copy's 100 rows.
- **Cause:** Only the applier's check of its copy finds a promoted fence, and an applier without a copy to maintain skipped it.
- **Fix:** Such an applier reads the fence at its start and every `standby.check-interval`.
- **Cost:** That read. Its failure is only logged.
- **Test:** `StandbyProtectionTest.stoppedApplierRecordsAPromotionThatTheRepositoryLost`.
- **The tester's script:** passes.
