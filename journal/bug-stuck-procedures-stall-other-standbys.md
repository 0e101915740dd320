# Unfinished region procedures stalled other tenants' standbys

- **Found by** a developer (a model), on a running cluster.
- **Symptom.** With `standby.threads=2`, two standby tables had a held region lock, as an unfinished assignment has, and their sources were altered. A third tenant's standby made no progress until the locks were released 150 s later. The default needs 16 such tenants on one server.
- **Cause.** A standby's DDL waits for its procedure for up to ten minutes, on one of those threads.
- **Fix.** A thread that has waited for DDL for 30 s no longer counts against its pool's limit.
- **Cost.** One more thread for each blocked tenant. The others can still lose 30 s. The blocked tenant's own standby waits until HBase finishes the procedure, and `status` reports it.
- **Test.** `BlockingScopeTest`, for the mechanism. No test of the suite covers its use by `HBaseSite.openAdminForDdl`.
- **The case on a cluster** passed after the fix: the third standby was current within 3 s.
