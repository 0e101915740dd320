# Suspicions about holds, pauses, damage reports and failover

Unless a row names a test or a run, it was examined only by reading the code.

| suspicion | finding |
| --- | --- |
| A drop, or an exclusion and re-inclusion, ends a pause. | [It did](bug-drop-ends-pause.md). |
| A dropped, held tenant's standby cannot be promoted. | On a cluster, the promotion is refused and names `tallow restore`. The copy stays readable, and the backups stay. |
| Colliding region ids make a failed restore drop another owner's table. | [Nothing drops a published table](bug-restore-drops-published-tables.md) any more. |
| `LogCompactor`, `RunOpener`, `ChunkReceiver`, `ReferenceChecker` and `ChunkPacker` take a failed read for damage. | They rely on the store's exception classes, which [a key load](bug-key-rotation-fails-intact-backup.md) and [a closed connection](bug-namenode-disconnect-fails-intact-backup.md) no longer have. In `FailedReadTest`, timeouts in the first two and in `ReferenceChecker` record no damage. |
| After a rollback of the repository, a running full completes again with a later cut. | [It did](bug-full-completes-twice.md). |
| An interrupted promotion applies a coprocessor twice. A standby of 0.2.0 keeps FIFO compaction. | [Each epoch suspends both](bug-interrupted-promotion-never-ends.md) before it applies log. |
| A resumed server lists an outdated failback step. | The source does not fence a branch that has failed back, and [the step gets no plan](bug-stale-agent-starts-ended-failback.md). |
| An emptied repository or `uninstall` leaves the source fenced. | It does, since only a server's word lifts a fence. [Any later failback of the name](bug-rollback-leaves-source-fenced.md) or the kill switch lifts it. In one run, an emptied repository recorded the promotion again, and the failback returned all 100 promoted rows. The lost sync point showed as 1970-01-01. |
