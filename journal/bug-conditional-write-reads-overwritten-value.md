# A conditional write read an overwritten value of a clone

- **Found by:** an independent tester (a model).
- **Symptom:** `CheckAndMutate` and `Append` with a time range saw a value that a `Get` of that range did not.
- **Cause:** HBase's reads inside those writes call neither `preGetOp` nor `preScannerOpen`.
- **Fix:** [The reader of each inherited file](clone-extra-cells.md) omits the extra cells, below all hooks of reads.
- **Cost:** See that page.
- **Test:** `InheritedFileReaderTest`, and `CloneRestoreIT.cloneAnswersLikeARestoreFromTheRepositoryInALaterHistory`.
