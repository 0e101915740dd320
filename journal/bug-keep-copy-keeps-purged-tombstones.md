# A copy that was promoted with --keep-copy kept purged tombstones

- **Found by:** a developer (a model), while fixing [the ordinary promotion](bug-purged-tombstone-after-promotion.md).
- **Symptom:** A put at or below a tombstone that the source had purged was acknowledged and stayed hidden.
- **Cause:** Only a major compaction removes a tombstone, and `--keep-copy` promises a promotion at once.
- **Fix:** The promotion stores the bound of the stale tombstones in a namespace property. `StaleTombstoneGuard` refuses a put or a bulk load that such a tombstone would mask, with an exception that clients retry, and requests a flush and a major compaction of that store. The tombstone itself is the durable state.
- **Cost:** A put at or below the bound reads its columns first. A masked one, and the rest of its batch in that region, waits for the compaction, and fails if the client's retries end first or compactions are disabled. The compaction also drops tombstones that the source still had, as any major compaction does. After a region reopens, a client's own old tombstone can cause one more.
- **Not covered:** A store that changed to `KEEP_DELETED_CELLS`, FIFO or stripe compaction after the purge, because its major compaction removes no tombstone.
- **Test:** `PromotionCases.promotionThatKeepsTheCopyShowsAPutBelowAPurgedTombstone`, which was an expected failure, and `keptCopy*`.
