# A failback reset a table's store file tracker

- **Found by:** an independent tester (a model).
- **Symptom:** A table that had been migrated to the `FILE` tracker had `DEFAULT` after a promotion and a failback.
- **Cause:** An existing standby table keeps its tracker, and the source's was dropped without a record.
- **Fix:** The copy records it as a suspended attribute, which the failback restores.
- **Cost:** The promotion warns of that attribute. A standby that an earlier release altered gets the record with its next schema change or reload.
- **Test:** `StoreFileTrackersTest`, which failed before.
- **The tester's script:** passes (one run).
