# An older spool made a revoked token valid

- **Found by:** an independent tester (a model).
- **Symptom:** After the spool was put back, a revoked operator token removed a tenant.
- **Cause:** The source kept revocations only in the spool.
- **Fix:** Each revocation is first recorded under `HBASE_ROOTDIR/.tallow`, and that record overrides the spool. Agents copy earlier revocations there each minute. An older *repository* still revives tokens at the remote site, which has no second store.
- **Cost:** One NameNode listing per second and agent while issued tokens are in use.
- **Test:** `SourceRevocationsTest`.
- **The tester's script:** passes.
