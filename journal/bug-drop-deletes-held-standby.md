# A namespace drop deleted a held standby

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The standby's table was deleted while `status` showed the hold.
- **Cause.** A hold lets the applier end a pending step, but the applier selected the drop instead of that step.
- **Fix.** Under a hold the applier ends the step and stops. The drop follows the release.
- **Cost.** None.
- **Test.** `StandbyProtectionTest.dropKeepsAHeldCopyAndEndsItsPendingStep`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
