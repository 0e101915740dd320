# A bulk load into a clone brought overwritten values back

- **Found by:** an independent tester (a model).
- **Symptom:** After the load of an unrelated row, a time range returned a value that was overwritten before the cut, and a version delete made it current.
- **Cause:** The read hooks stopped hiding once a store had a file with the mark of a major compaction, which MapReduce writes into every loaded file.
- **Fix:** [The reader of each inherited file](clone-extra-cells.md) omits the extra cells, whatever other files the store has.
- **Cost:** See that page.
- **Test:** `InheritedFileReaderTest`, and `CloneRestoreIT.cloneAnswersLikeARestoreFromTheRepositoryInALaterHistory`.
