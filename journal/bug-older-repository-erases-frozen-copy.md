# An older repository erased a copy that a failback had frozen

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** After a return to a repository from before the promotion, the frozen copy was reloaded from the source's old history. The promoted copy's writes were gone, and the tenant was `healthy`.
- **Cause:** A frozen copy had the fence of an ordinary standby.
- **Fix:** The freeze stores the branch in a namespace property. An applier whose catalog lacks that branch leaves the copy alone, and reports the command that makes it writable.
- **Cost:** If the failback had ended, but no reload had begun, the tenant has no standby until another promotion and failback.
- **Test:** `StandbyProtectionTest.frozenCopy*`, `ThrottledCopyIT.promotedCopyIsCutAndFrozen`.
- **The tester's script:** passed, in one run.
