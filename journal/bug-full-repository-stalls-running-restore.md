# A full repository stalls a running restore (open)

- **Found by** a developer (a model), by reading.
- **Symptom.** A restore that started before the repository filled up waits for space.
- **Cause.** A job that started in the repository stores its progress only there.
- **Fix.** Not attempted. [New restores](bug-full-repository-refuses-restores.md) complete.
- **Cost.** None.
- **Test.** `RestoreFaultTest.runningRestoreCompletesWithAFullRepository`, which is expected to fail.
