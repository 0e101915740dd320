# A revert brought back rows that were deleted while it added a family

- **Found by:** an independent tester (a model), on a running cluster, while testing [an earlier fix](bug-revert-of-family-drop-revives-deleted-rows.md).
- **Symptom:** Clients deleted rows while a revert added a dropped family again. The job completed, and 9 and 11 of those rows had the family's cells again.
- **Cause:** The alter's commit time precedes the reopening of the regions. A delete in between has no tombstone for the family, but the revert took the family as present.
- **Fix:** The rule for row deletes still applies to a family that was added again after the range, unless the delete has a tombstone for it.
- **Cost:** A later delete that names all other families counts as a `later_write` conflict, even long after the family was added again.
- **Test:** `RevertSchemaChangeTest.rowDeleteAppliesToAFamilyThatItsRegionDidNotHaveYet`. The tester's script passes, with 3,459 concurrent deletes.
