# A dropped promoted namespace could not be retired

- **Found by:** an independent tester (a model).
- **Symptom:** Failback, promotion and erasure all failed, and the name stayed fenced.
- **Cause:** No phase could end without the namespace.
- **Fix:** A failback sends the newest full and lifts the fence. The tenant can then be dropped at the source and erased.
- **Cost:** Erasure still needs that failback first.
- **Test:** `CopyReconcilerTest.lostCopyFailsBackFromItsNewestFull`.
- **The tester's script:** no verdict. Its failback now succeeds, so its next command promotes the tenant again, and it then fails to create the existing namespace. An erasure was not shown.
