# A stray file stopped jobs

- **Found by** an independent tester (a model) in three directories, and by a developer (a model) in the others, by reading each listing.
- **Symptom.** A copy tool's temporary file stopped the deletion of capture batches, a key's retirement, the audit log's listing or a directory repository's collector. Beside a cluster binding it stopped the daemons.
- **Cause.** Each name in a listing was parsed or opened as a record or a directory.
- **Fix.** Those listings accept only their own names, or only directories. The plugin's records omit names that start with a dot or end in `._COPYING_`, and its numbered records any other name.
- **Still open.** Elsewhere in the spool's `control/`, a file with another name is still taken for a record. In `key-holders/`, a name without a dot counts as a server, because a damaged record must keep blocking a retirement. `repository copy` skips the same temporary names, and reports any other as a corrupt record, with exit code 1.
- **Tests.** `StrayBatchFileTest`, `StrayKeyHolderTest`, `ClusterBindingTest`, `AuditLogTest`, `RecordDirectoryTest`.
