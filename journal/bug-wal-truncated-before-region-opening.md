# A WAL that was truncated just after its split lost writes without a gap

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** While the agent was down, a dead server's last WAL was truncated after its split and before a region opened. A complete incremental lacked 100 rows.
- **Cause:** `RecoveredWals` recorded the length at the region opening, not the length that the split read.
- **Fix:** Before a RegionServer runs the master's procedures, it recovers the leases of the last WALs that await a split, and records their lengths. A shorter file is then a reported gap.
- **Cost:** One listing of the WAL directory per request from the master. After a crash, such a request waits up to 10 s per dead server for the lease recovery, which the split needs too. If that takes longer, or ZooKeeper coordinates the splits, only the region opening records the length.
- **Test:** `PluginFaultIT.h10ReportsALastWalThatIsTruncatedBeforeARegionRecordsItsLength`. It failed without the fix.
- **The tester's script:** passes.
