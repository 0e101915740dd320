# Suspicions about holds, pauses, damage reports and failover

These were examined by reading the code. None was run on a cluster, and none led to a change.

| suspicion | finding |
| --- | --- |
| A drop, or an exclusion and re-inclusion, ends a pause. | It does, and nothing is lost: the drop's log is shipped, and the next id or baseline starts unpaused. |
| A dropped, held tenant's standby cannot be promoted. | The promotion is refused and names `tallow restore`. The copy stays readable, and the backups stay. |
| Colliding region ids make a failed restore drop another owner's table. | [Nothing drops a published table](bug-restore-drops-published-tables.md) any more. |
| `LogCompactor`, `RunOpener`, `ChunkReceiver`, `ReferenceChecker` and `ChunkPacker` take a failed read for damage. | They rely on the store's exception classes, which [a key load](bug-key-rotation-fails-intact-backup.md) and [a closed connection](bug-namenode-disconnect-fails-intact-backup.md) no longer have. |
| After a rollback of the repository, a running full completes again with a later cut. | It does. The id restores exactly the cut that the catalog now shows, and `repository_loss` reports the earlier one. |
| An interrupted promotion applies a coprocessor twice. A standby of 0.2.0 keeps FIFO compaction. | [Each epoch suspends both](bug-interrupted-promotion-never-ends.md) before it applies log. |
| A resumed server lists an outdated failback step. | The source does not fence a branch that has failed back, and [the step gets no plan](bug-stale-agent-starts-ended-failback.md). |
| An emptied repository or `uninstall` leaves the source fenced. | It does, since only a server's word lifts a fence. [Any later failback of the name](bug-rollback-leaves-source-fenced.md) or the kill switch lifts it. |

Not examined: a promoted tenant whose cuts DDL or region moves keep discarding, and commit logs that a rollback leaves corrupt.
