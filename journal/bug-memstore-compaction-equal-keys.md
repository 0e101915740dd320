# With in-memory compaction, two updates of a cell in one batch made copies differ from the source

Found by an independent tester (a model).

**Symptom.** A family had `IN_MEMORY_COMPACTION` `BASIC` or `EAGER`, and each batch put its rows twice with the server's
timestamps. The source kept the first value in about 30 of 6,000 rows. The standby and a complete incremental had the
second, and the next full withdrew the chain.

**Cause.** Both cells have one key and one sequence id. Within a MemStore segment the later replaces the earlier, as in
the log. `CompactingMemStore.checkAndAddToActiveSize` can start a segment after any cell, and all segment scanners have
the same order in `KeyValueHeap`, so reads, merges and flushes keep either cell.

**Fix.** `InMemoryFlushSuspension` finds duplicate keys in the batch's WAL edit, and keeps the region's MemStores in WAL
replay mode until the batch is applied. In that mode they start no segment, which is also why a real WAL replay was
never affected. It applies to every store with a `CompactingMemStore`, whether the family or the site selects it, and
at both sites.

Removing the earlier cell from its mutation was rejected. No hook reaches the cell lists of increments and appends once
the whole batch is known, and `StoreHotnessProtector` counts a mutation's cells before and after the batch.

**Cost.** In families with in-memory compaction, each batch's keys are sorted once. A batch with duplicates waits for the
region's earlier writes, about one WAL sync, and defers in-memory compaction. Neither was measured. Other families pay
one check for each store and batch.

**Not covered.** A `SKIP_WAL` write to a promoted or restored copy has no WAL edit, and keeps HBase's behavior. No log is
taken from those tables.

**Test.** `InMemoryFlushSuspensionTest`: two puts, a put, an increment and an append with a column twice, and an
increment with a put, under both sites' hooks; overlapping batches; an earlier write in progress. Without the fix, 9 of its 11
cases fail. The other two check that in-memory flushes resume.
