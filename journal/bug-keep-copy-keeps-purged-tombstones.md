# A copy that is promoted with --keep-copy keeps purged tombstones (open)

- **Found by:** a developer (a model), while fixing [the ordinary promotion](bug-purged-tombstone-after-promotion.md).
- **Symptom:** A put at or below a tombstone that the source had purged is acknowledged and stays hidden.
- **Cause:** Only a major compaction removes a tombstone, and `--keep-copy` promises a promotion at once.
- **Considered, not built:** Waiting for the purge leaves an operator no way to end an outage before hours of compactions. A compaction after the promotion drops the puts that arrive meanwhile.
  An exact fix needs the plugin to delay each backdated put until its store is compacted, with durable state for each store.
- **Test:** `PromotionCases.promotionThatKeepsTheCopyShowsAPutBelowAPurgedTombstone`, which is expected to fail.
