# Waiting requests for incrementals blocked the API

- **Found by:** an independent tester (a model).
- **Symptom:** With the link down, 140 requests for incrementals made a server stop answering, and `standby promote` failed.
- **Cause:** `ApiServer` had one pool of 128 threads. `BackupRoutes.waitForLog` occupied one for its whole timeout. Verifications, erasures and reads of an unreachable source could do the same.
- **Fix:** A request for an incremental holds no thread while it waits. Each authenticated route has its own executor, so a blocked handler delays only its own route.
- **Cost:** Up to 128 threads for each busy route.
- **Test:** `WaitingRequestsTest`, both methods. Its earlier version counted threads against the time and failed intermittently; this one uses a fixed clock and a semaphore.
- **The tester's script:** passes.
