# Under NEW_VERSION_BEHAVIOR, two row deletes in one request hid rows in copies

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The source showed 100 rows; restores and the standby had none. With `KEEP_DELETED_CELLS`, a full lacked them too.
- **Cause.** A defect of HBase: it applies only the lowest family tombstone of one WAL entry. Tallow applied the highest.
- **Fix.** The resolvers select family tombstones as HBase does (`EntryFamilyTombstones`), and the plugin's resets list the versions above the lowest one.
- **Cost.** None.
- **Test.** `OrderedRequestsTest`, for the log and for a full. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
