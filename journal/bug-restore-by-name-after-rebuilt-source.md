# A restore by name returned a rebuilt source's empty table

- **Found by:** an independent tester (a model).
- **Symptom:** After a failback to a recreated namespace, a restore of an earlier time completed with no rows.
- **Cause:** Only the origin's catalog had the divergence, and the name selected the new id.
- **Fix:** The source's id gets the divergence too, before `protected` is committed.
- **Cost:** None.
- **Test:** `CopyReconcilerTest.rebuiltSourceGetsTheDivergence`.
- **The tester's script:** passes.
