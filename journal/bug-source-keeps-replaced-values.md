# The source showed replaced values again, which stock HBase had discarded

- **Found by:** a developer (a model). It came with [the bound on pending resets](bug-move-after-ttl-flush-gives-gap.md).
- **Symptom:** 20,000 columns were written, written again with a TTL, and flushed or compacted. After the expiry the source had the first values of the columns beyond 16,384. A region's close kept all such values of its MemStore.
- **Cause:** A flush or compaction kept the versions whose resets would have delayed a close, or would have followed it.
- **Fix:** The bound is gone. One marker's resets share one set of scanners, where each row had its own, and a waiting close lets a marker take 200 ms. Before it closes, a region that took puts with a TTL flushes and logs the resets. It then refuses such puts, as a closing region does, and flushes and logs once more.
- **Rejected:** Resuming the resets at the next opening: cuts would be wrong for as long as a table is disabled, and a split would have to divide the keys. Further compactions until none is left: each would rewrite the store for 16,384 columns.
- **Cost:** A close that follows a large drop waits in proportion to it, while the region serves. A move right after a flush of 600,000 such columns took 8 s on a loaded machine, without a gap. The interval in which [an expiry precedes its reset](bug-expiry-uncovers-unlogged-version.md) grows likewise, so columns that expire within an hour are logged first. A close can write two more store files.
- **Test:** `DroppedVersionsTest.oneFlushOrCompactionDropsEveryReplacedVersion`, `closeDropsAndLogsTheReplacedVersionsOfTheMemStore`, `closingRegionRefusesOnlyPutsWithATtl` and `resetsOfImminentExpiriesAreLoggedFirst`, which fail without the fix. The first replaces a test of the bound, and compares once.
- **Not covered:** [the flush of recovered edits](bug-recovery-flush-keeps-replaced-value.md).
