# A rollback during trimming can leave a commit log corrupt (open)

- **Found by** a developer (a model).
- **Symptom.** A trimmer's delete takes effect after an older copy has replaced the store, and the trimmer dies. The log is reported as corrupt until an operator puts the copy back again.
- **Cause.** Both histories use the same names, and the delete was unconditional. Only a process that applied the deleted commit can repair the hole.
- **Fix.** On HDFS and in a directory, a trimmer creates a directory under `.staging/`, checks that its checkpoint is still stored, and renames the obsolete objects into it. An older copy lacks that directory, so a late rename does nothing.
- **Open on S3,** which has no rename. `If-Match` does not help, because the copy's object has the same content. Skipping the hole would lose acknowledged commits after real damage. Each commit could repeat its parent's changes, which doubles every log.
- **Also fixed,** on every store: a rollback and another writer's commit both fell [within 250 ms of a create](log-trimming-after-rollback.md#result). `confirmCommit` now always reads the commit again.
- **Cost.** Two more NameNode calls for each checkpoint, and one read for each commit.
- **Test.** `CommitLogRollbackTest.lateDeletionOnAFileSystemLeavesTheOlderCopyWhole` and `ObjectStoreContractIT.deletionTakesEffectOnlyWhileItsTrashDirectoryExists`. For S3, `CommitLogRollbackTest.writerThatDiesAfterALateDeletionPreservesTheOlderState` is expected to fail. `writerWhoseCommitWasReplacedWithoutAPauseCanCommitTwiceMore` covers the 250 ms.
