# A full stayed complete after the collector deleted its shared pack

- **Found by:** an independent tester (a model).
- **Symptom:** An older copy replaced the repository during a deletion, and the server died. After the restart, a full without its pack was still `complete`.
- **Cause:** The search for orphans checked only log parts and manifests.
- **Fix:** It now also checks, from listings, every run and index of each intact full. It runs when a server first owns a tenant, and once per `repository.orphan-age`.
- **Cost:** Each search reads the indexes of the tenant's fulls. A server that searched shortly before it takes the tenant over reports the loss only at its next search.
- **Test:** `LateWriteTest.nextOwnerReportsARunThatADeadCollectorDeletedFromTheOlderCopy`.
- **The tester's script:** passes.
