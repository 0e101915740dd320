# Irreversible steps and their evidence

Several bugs had one cause: a deletion or a final loss followed from a missing, stale or indirect reading. This is a review of such steps, by reading the code.
It covers the agents, the servers and the commands. It omits the plugin's own records, capture's losses, and advisory objects such as reports and mailboxes.

## Repository

| step | evidence that it requires |
| --- | --- |
| expiry (`Retention`, `Branches.thinFulls`) | Decided inside a commit, without a hold, under the [recorded retention](bug-runbook-init-expires-backups.md). A damaged or suspect [kept full stays](bug-damaged-kept-full-deleted.md). |
| `backup expire`, `tenant erase` | A command, no hold, and the configured or else the recorded minimum retention. Erasure also needs a logged drop or an ended promotion. |
| deletion of condemned objects (`GarbageDeleter`) | A commit condemned the name, no pin precedes it, and the catalog was read again, also after a pause. |
| orphans (`Collector`) | The listing precedes the commit that lacks the name, and [no stored full is unknown to the catalog](bug-two-lost-commits-delete-backups.md). |
| shared objects (`SharedObjectCollector`) | Every dependent's manifest was read, and the commit has the same dependents. An unreadable one keeps everything. |
| compacted parts (`LogCompactor`) | The commit replaces exactly the parts that were merged. A failed read records nothing until a verification reads the part again. |
| packed runs (`ChunkCommitter`) | The committed progress has the index of the pack. |
| seeds | A full of all tables is stored. |
| trimming a commit log | A checkpoint that decodes, and a listing with the same commit before and between batches. |
| superseding a commit | It follows a hole and nothing builds on it. A [hold has two successors](bug-lost-commit-discards-hold.md), and a catalog reports the step. |
| old copies of a key | Two new copies were created. |
| damage (`Damage`) | The object itself is absent, short or fails its checksum, and the committed state refers to it. A [failed key load](bug-key-rotation-fails-intact-backup.md) or [connection](bug-namenode-disconnect-fails-intact-backup.md) has another exception class. `verify` reverts the record. |
| suspect backups (`Suspects`) | A contiguous chain, [compared whole](bug-kept-deletes-false-mismatch.md), differs in a row that HBase does not change by itself; or a drill's table differs from the plan that it restored. Their data stays. |
| lost backfill (`BackfillReceiver`) | The source's watermark, from a [refreshed queue](bug-stale-backfill-watermark.md). |
| lost log (`ReceivedLog`) | The source has released log beyond the end that the commit sees. |

## Spool

| step | evidence that it requires |
| --- | --- |
| release of parts or backfill | The server's receipt, then a commit. |
| orphaned parts and batches | The listing precedes a commit that raises the part epoch, or the batch's revision is below the state's. |
| eviction for the cap | A new measurement of the victim; the gap is committed first. |
| gap for an unreadable part or batch | It is absent or corrupt, and a state that was read or committed afterwards still refers to it. |
| a full's snapshots | The server's list of needed ones, or the pinned cap. The full takes another. |
| `uninstall` | No agent runs, and no log is unshipped unless the operator discards it. |

## HBase

| step | evidence that it requires |
| --- | --- |
| a restore's target tables and namespace | [Never dropped](bug-restore-drops-published-tables.md). |
| staging and drill tables | Their namespace's name holds the job's id or the drill's start, and the end is committed. |
| standby tables and namespace | A logged operation or a completed reload, under a fence of the same tenant id that is not promoted. |
| the source's tables in a failback | The source's fence allows the replacement, and each replacement has opened in a trial. |

## Open

- An older copy of the repository lacks the longer retentions that were recorded after it.
- A catalog's newest commit can be lost without a report. A hold survives that.
