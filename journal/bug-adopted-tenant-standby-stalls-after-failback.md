# An adopted tenant's standby stalled after its failback

- **Found by:** an independent tester (a model), who repeated [an earlier bug's](bug-no-standby-after-adopted-failback.md) case.
- **Symptom:** The remote copy refused every applier, and could not be promoted.
- **Cause:** Its promoted fence kept the adopted id's incarnation, which was above that of the source's id. The earlier fix lowered it when the copy was frozen, and the rejoin replaced that step. Its test went with it.
- **Fix:** Under a read-only role, the id in the site record may replace a promoted fence of any incarnation. This also repairs a standby that is already stalled.
- **Cost:** The remote master needs the new plugin.
- **Test:** `ThrottledCopyIT.idOfTheSiteRecordReplacesTheFenceOfALaterAdoptedId`.
