# A former primary hid puts once it was the standby again

- **Found by:** a developer (a model), by reading the code.
- **Symptom:** The source purged a tombstone whose timestamp was ahead of the clock. After a promotion and a failback, the standby lacked a put to that row, although it was past its sync point.
- **Cause:** The remote site still had the stale tombstone. A promotion or a reload replaces the catalog's bound of such tombstones, and the switchover assumed that the drained site had none above the boundary's time. So the applier did not read the row.
- **Fix:** The switchover takes the drained site's own bound, from its namespace.
- **Cost:** No further request. After [a promotion without a bound](bug-offline-promotion-hides-puts.md) and a later switchover, the tenant's applier reads each row before it writes a put, as it does for a tenant that deletes at the greatest timestamp. Later switchovers keep that bound.
- **Test:** `SwitchoverCase.checkForcedPromotionAndFailback`.
