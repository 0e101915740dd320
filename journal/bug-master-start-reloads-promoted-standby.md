# A master's start during an outage made a promotion reload the standby

- **Found by:** an independent tester (a model), by reading the code.
- **Symptom:** With backfill pending, the promotion reloaded the whole copy. With `--keep-copy`, it omitted the outage's writes.
- **Cause:** A promotion applied a net segment only if it had no operation, because every operation began a new step.
- **Fix:** A master's start and a change of the namespace's settings begin no step.
- **Cost:** The standby can have new settings one step early. A net segment with a table's DDL or a purge still needs the reload.
- **Test:** `StandbyProtectionTest.promotionAppliesANetSegmentWithAMasterStart`.
