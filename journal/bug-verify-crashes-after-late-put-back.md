# An object that returned late broke `verify`

- **Found by:** an independent tester (a model).
- **Symptom:** Verification and the scrub failed for good with `ArrayIndexOutOfBoundsException`.
- **Cause:** The repair replaced a gap that expiry had removed.
- **Fix:** Such a segment is not repaired. It stays in the quarantine until the kept full before it expires.
- **Cost:** That object is read by each verification until then.
- **Test:** `RepairTest.objectThatReturnsAfterItsBackupsExpiredLeavesVerificationWorking`.
- **The tester's script:** passes.
