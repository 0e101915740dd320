# Four large promoted tenants blocked every other promoted tenant's backups

- **Found by:** a developer (a model), by reading the code.
- **Symptom:** A server stored four fulls of promoted copies at once. Other fulls, including a failback's last one, waited for their end, and a cancellation did not stop them.
- **Cause:** Each full kept its thread from the cut to the manifest.
- **Fix:** Up to 64 fulls share four permits round-robin, one chunk at a time, and each checks for its cancellation after every chunk.
- **Cost:** Large fulls that run together end later, and keep their snapshots longer. A server's 65th full still waits.
- **Test:** `LargeFullTest.endlessFullsOfPromotedCopiesAdmitAnotherAndStopWhenCancelled`.
