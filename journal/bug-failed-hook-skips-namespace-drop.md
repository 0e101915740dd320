# A failed hook left a namespace's drop unlogged

- **Found by:** a developer (a model), by reading.
- **Symptom:** If the master could not read the namespace's directory just after the drop, the tenant got a gap but no drop, until the next master started or the name was used again.
- **Cause:** `postDeleteNamespace` waited for the directory's deletion and wrote the record in one guarded step.
- **Fix:** The record is written also if the wait fails. HBase has validated the drop by then, and the journal retries its write.
- **Cost:** None.
- **Test:** `MasterJournalTest.dropOfANamespaceIsRecordedAlthoughItsDirectoryIsUnreadable`. It was not run on a cluster.
