# A deposed applier's late write revived purged tombstones

- **Found by:** a developer (a model), by reading [the guard's design](promotion-guard.md).
- **Symptom:** After a promotion, a tombstone that the source had purged hid a client's put.
- **Cause:** A store has one record of its last purge, in a table that no fence protects. A paused applier could replace it by an earlier purge.
- **Fix:** The write is conditional on the stored purge's commit time.
- **Cost:** Two requests instead of one for a step with purges, and a WAL sync for each store instead of one for all.
- **Test:** `PromotionCases.lateRecordOfAnEarlierPurgeRevivesNoTombstone`.
