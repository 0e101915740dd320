# A commit into an emptied repository stalls its tenant

**Open.** Found by an independent tester (a model). The repository was emptied while a commit was in flight, and the only server died. The tenant stayed `stalled` instead of getting a new baseline.

**Cause.** `EncryptedObjectStore.decrypt` throws a plain `IOException` without a key, so the stray commit is never superseded. `KeyRing.requireNoLostKey` refuses a new key.

**Test.** `EmptiedRepositoryTest.logContinuesAfterACommitThatWasInFlight` is expected to fail.
