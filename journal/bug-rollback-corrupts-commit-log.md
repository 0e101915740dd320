# A rollback during trimming can leave a commit log corrupt (open)

- **Found by** a developer (a model).
- **Symptom.** A trimmer's delete takes effect after an older copy has replaced the store, and the trimmer dies. The log is reported as corrupt until an operator puts the copy back again.
- **Cause.** Both histories use the same names, and no store has a conditional delete. Only a process that applied the deleted commit can repair the hole.
- **Fix.** None was built. Skipping the hole would lose acknowledged commits. Each commit could repeat its parent's changes, which doubles every log and what operations count against `log.cap`.
- **Test.** `CommitLogRollbackTest.writerThatDiesAfterALateDeletionPreservesTheOlderState`, which is expected to fail.
