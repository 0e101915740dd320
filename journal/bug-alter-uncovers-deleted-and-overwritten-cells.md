# An alter of a clone uncovered deleted and overwritten cells

- **Found by:** an independent tester (a model).
- **Symptom:** After a raised `VERSIONS` or `KEEP_DELETED_CELLS`, scans returned cells that the cut lacked.
- **Cause:** The read hooks used the family's present limits.
- **Fix:** [The reader of each inherited file](clone-extra-cells.md) omits the extra cells, by the limits that the restore records in the descriptor. The master keeps them through alters.
- **Cost:** See that page.
- **Test:** `InheritedFileReaderTest`, and `CloneRestoreIT.cloneAnswersLikeARestoreFromTheRepositoryInALaterHistory`.
