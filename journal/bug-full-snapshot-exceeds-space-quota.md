# A full's snapshot counts against the tenant's space quota (open)

- **Found by:** an independent tester (a model), on release 0.3.0.
- **Symptom:** A major compaction during a full doubles the usage, and a tenant at 60% of its quota is refused writes (2 of 2 runs).
- **Cause, by reading:** HBase charges every snapshot's archived files to its table. `SnapshotCollector` reads no quota.
- **State:** open; no fix was tried, and it has no test.
