# A dropped promoted namespace could not be retired

- **Found by:** an independent tester (a model).
- **Symptom:** Failback, promotion and erasure all failed, and the name stayed fenced.
- **Cause:** No phase could end without the namespace.
- **Fix:** A failback sends the newest full and lifts the fence. A tenant that is dropped at both sites can be erased without one, which lifts the fence too.
- **Cost:** A namespace that began at the remote site still needs the failback first.
- **Test:** `CopyReconcilerTest.lostCopyFailsBackFromItsNewestFull`, and `promotedTenantIsErasableOnceBothSitesHaveDroppedIt`, which failed with the fix disabled.
- **The tester's script:** no verdict. Its failback now succeeds, so its next command promotes the tenant again, and it then fails to create the existing namespace. An erasure was not shown.
