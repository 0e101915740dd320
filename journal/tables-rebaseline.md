# Re-baselining one table

## Problem

A clone, a snapshot restore or a raised `VERSIONS` ended the tenant's chain. One small table cost a
differential full that read every table, a reload of the whole standby, and a time in which nothing
of the tenant was restorable. Rollbacks, loads during a flush and crashes during a commit did the same.

## Options

None was measured; they differ in what they can do.

| option | result |
| --- | --- |
| Log the snapshot's files as a bulk load | No gap, but the whole table passes through the spool and the link, also when a restore changes 1% of it. Above the cap it needs another design anyway, and it does nothing for a raised `VERSIONS`. |
| A full of every table, with the others built from the chain at the remote site | No new kind of backup, but it still writes the whole tenant for one small table. |
| A full of the invalidated tables that extends the chain | Chosen. The manifest already had a start time per table, and a snapshot request already took a list of tables. |

The recovery point and the sync point still speak for the whole tenant, so they stay before the
change. A point that skipped a table would be a promise that a restore cannot keep.

A drop of the invalidated table does not end its gap. That would save an empty table full, but
a drop can be the very operation that rolled back.

The first version loaded the table at the standby in one step, which would stop the other tables for
hours behind a large one. A load in the background needs a second watermark and a catch-up. Chosen:
batches, each read at the time that the log has reached, with the log applied to the loaded rows in between.

## What needs no re-baseline

| case | mechanism | rejected |
| --- | --- | --- |
| Rollback | A later record cancels the operation's generation. The procedure holds the resolved time, so both are captured before either is sealed. | Logging after the procedure: writes to a new table would be delayed past their cuts. |
| Load during a flush | HBase lets such a file lose every tie. If no key has two contents, order is irrelevant. The name `_SeqId_0_` tells the cleaner and the agent. | Assigning a real id: recovery would skip unflushed edits below it. |
| Crash during a commit | The intent is stored by region. The next opening sees which files are there and writes the ordinary marker. | Deciding in the agent: the dead server's log ends before the region reopens, and only the opening decides what is visible. |

Raising `VERSIONS` or `TTL` stays a table full. The exposed cells depend on every past flush and minor
compaction, and finding them means reading the table, which is what a differential full does.
That, and the load during a flush, changed later: see [tables-raised-limits.md](tables-raised-limits.md).

## Wrong results found by reading

- A purge's limit stayed below a load's marker if a write overlapped the load, so replay unmasked
  loaded cells that the compaction had dropped. Such a compaction now keeps its tombstones.
- A family's last writes could get later commit times than its drop and its next creation. Ordering the
  drop after them is unstable, because the regions are still open when it is logged. The next
  addition is ordered after them instead. A snapshot restore had the same fault against its next full.
- HBase deletes a dropped table's grants without a grant hook, so the log kept them.
