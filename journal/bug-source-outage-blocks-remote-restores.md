# An outage during a restore to the source blocked other restores

- **Found by:** an independent tester (a model).
- **Symptom:** The source stopped answering during a restore to it. A restore to the remote site then made no progress for 265 s, although the first was cancelled.
- **Cause:** The jobs of both sites shared their threads.
- **Fix:** Each target site has its own threads for jobs, key ranges and DDL. A cancellation still interrupts no range.
- **Cost:** Restores to both sites at once load twice `restore.threads` ranges, with their memory.
- **Test:** `RestoreFaultTest.blockedRestoreToTheSourceDelaysNoRestoreToTheRemoteSite`.
- **The tester's script:** passes.
