# The revert of a family's drop brought back deleted rows

- **Found by** an independent tester (a model).
- **Symptom.** Clients deleted whole rows after the range. The job restored the dropped family's cells in them, and counted no conflict. After a first fix for the range's own drops, a tester got the same result by reverting the drop and then an earlier range.
- **Cause.** HBase expands a row delete into a tombstone for each family that exists, so the dropped one had none.
- **Fix.** A later WAL entry that deletes every family of its time also applies to the families that were dropped at that time, in or after the range. The log cannot tell it from a delete that names those families, so each such column counts as a `later_write` conflict.
- **Cost.** A delete that names all remaining families also keeps the dropped family's cells from returning.
- **Test.** `RevertSchemaChangeTest.droppedFamilyDoesNotReturnToARowThatWasDeletedLater` and `rowDeleteAlsoAppliesToAFamilyThatWasDroppedAfterTheRange`.
