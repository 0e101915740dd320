# A full repository refused restores

- **Found by:** an independent tester (a model).
- **Symptom:** With the repository's space quota exhausted, a restore got 503. [Promotions](bug-full-repository-refuses-promotions.md) did too.
- **Cause:** The audit entry, the job and its pin had to be durable in the repository.
- **Fix:** If the repository refuses the pin's commit, the job is stored under the remote HBase's root directory, which a restore needs space in anyway. Its id says so. The job pins its backup as soon as the repository accepts commits; until then the collector cannot condemn anything either. Its audit entries wait there too, and move to the repository later. A job that was already running [moves there too](bug-full-repository-stalls-running-restore.md).
- **Cost:** Two listings every 15 s for each server. After the first such job, listing jobs also needs the remote HBase's file system. The fault campaign no longer excuses a restore that a full repository refuses; it was not run again.
- **Test:** `RestoreFaultTest.fullRepositoryAcceptsARestoreThatAnotherServerCompletes` and `restoreOfAFullRepositoryPinsItsBackupOnceThereIsSpace`; `AuditLogTest.restoreIsAuditedWhileTheStorageRefusesWrites`.
- **The tester's script:** passes.
