# Copies kept a tombstone that a compaction during a scan had dropped

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The source showed 100 later puts that restores and the standby hid.
- **Cause.** The purge marker says that every tombstone newer than the oldest scanner was retained. But at a masked put, HBase skips the rest of the column, such tombstones included, in this compaction or in an earlier flush.
- **Fix.** A major compaction that would retain a tombstone for a scanner now keeps all tombstones, and logs no purge. A dropped tombstone thus always ends together with the one that covers it. Describing the dropped ones instead needs a new marker, and a second implementation of masking in every compaction.
- **Cost.** In that case the tenant's older tombstones stay until the next major compaction, so they still hide backdated puts, which stock HBase would show. While a scanner is older than an input file, the compaction first reads that file for at most 5 s.
- **Test.** `StoreFileCases.compactionDuringAScanLeavesTheTombstonesThatTheCopiesHave`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
