# `backup drops` omitted dropped families

- **Found by:** an independent tester (a model).
- **Symptom:** It gave no time to restore or revert a dropped family from.
- **Cause:** The log has only the schema after a change.
- **Fix:** A change that lacks a family of the previous schema is listed as `drop_family`.
- **Cost:** The command opens a backup for each table's first retained change.
- **Test:** `RestoreFaultTest.droppedFamilyIsListedWithTheCutBeforeIt`.
- **The tester's script:** there is none.
