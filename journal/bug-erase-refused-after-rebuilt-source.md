# A tenant that failed back to a rebuilt source could not be erased

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** `tenant erase` said that the earlier id still had its namespace.
- **Cause.** A rebuilt source ships no drop for the earlier id, and an erasure required one.
- **Fix.** An id has also ended once the source ships its name under a later id. A promoted copy's id does not count.
- **Cost.** None.
- **Test.** `ControlsTest.idWithoutADropIsErasableOnceTheSourceShipsASuccessor`. It failed without the fix.
- **The tester's case** passes.
