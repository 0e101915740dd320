# `verify` printed `ok` while damage remained

- **Found by:** an independent tester (a model).
- **Symptom:** Once a newer full had completed, `verify` printed `ok` and exited with 0, although earlier backups still lacked objects. It never read suspect fulls, and missed a pack that was deleted within 3 s of a read. A verification of over a day reported expired objects as missing.
- **Cause:** The command printed the quarantine's damage, but did not count it. `Verifier` listed only proven chains, read packs through `HdfsObjectStore`'s cached streams, and never renewed its pin. Damage does not fail a suspect backup, so its full was not quarantined: the collector deleted it, and nothing could repair it.
- **Fix:** Earlier damage fails the command until it is repaired or its backups have expired, and the output lists what is restorable. Suspect chains are verified, and their damaged fulls are kept and repaired. Each pack is opened again before it is read. The pin is a `PinLease`.
- **Cost:** One more request for each pack. A script that runs `verify` now sees 1 until the damaged backups expire. `ExpiryIT` expected 0 in that state, and now expects 1 with earlier damage only.
- **Test:** `VerifyCommandTest`; `RepairTest.damageOfASuspectFullIsReportedUntilItIsRepaired`, `damageOfExpiredLogIsNotReported` and `verificationOfSeveralDaysKeepsItsObjectsFromTheCollector`; `ObjectStoreContractIT.verificationDetectsTheDeletionOfAPackThatWasJustRead`.
- **The tester's script:** there is none.
