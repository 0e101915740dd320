# A rollback of the remote HBase brought back an erased tenant's standby

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The rows were readable again. `tenant erase` no longer knew the tenant, and the fence refused a manual drop.
- **Cause:** Maintenance dropped a namespace with an erased tenant's fence only if it had no table.
- **Fix:** It drops the tables too, under the erasure's own conditions. A frozen copy stays.
- **Cost:** The rows are readable until the next maintenance pass.
- **Test:** `ErasedStandbysTest`.
