# Continuous DDL keeps a promoted tenant without a backup (open)

- **Found by:** a developer (a model), on a running cluster.
- **Symptom:** While one of five tables was altered 160 times in a minute, no full of the promoted copy completed. With one alteration every 20 s, a full completed about every 3 s. No backup was wrong.
- **Cause:** A promoted copy has no log, so its cut is a read point that each region holds in memory until its table's snapshot. A region that closes loses it, as after DDL or a move. The tables' snapshots are taken one after another, so a tenant with many tables is exposed for longer.
- **Considered and not built:** Delaying DDL and assignments during a cut changes the tenant's service, and cannot delay a crash. Parallel snapshots only shorten the exposure. A fix must carry the read point, the schema and the suspended expiry across a region's reopening.
- **Test:** `ThrottledCopyIT.cutSurvivesASchemaChangeBeforeItsSnapshot`, which is expected to fail.
