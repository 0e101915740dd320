# Attributes that only the source accepts

## Problem

Descriptors and namespace properties were copied as they were. A coprocessor jar on the source's HDFS aborted a remote
RegionServer once the source was gone. A table limit below the usage made a failback drop two tables and create one.

HBase's `TableDescriptorChecker`, `NamespaceStateManager`, `StoreFileTrackerValidationUtils` and `RSGroupAdminEndpoint` showed more
of the kind: codecs, wrapped keys, custom classes, groups, a tracker in migration, sanity checks that the source had switched off,
and FIFO compaction, which needs the TTL that a restore removes. Quotas from a promotion also stayed on the standby after the failback.

## Options

| option | verdict |
| --- | --- |
| Copy only a list of known attributes | Loses tenants' metadata and tuning, and a failback would strip the source too. |
| Try the DDL, and remove what the error names | An accepted table can still abort a RegionServer, and messages do not name attributes. |
| Create a small table to test each attribute | Opening its region runs the code that aborts. |
| Test by creating a table whose name exists | The procedure's rollback deletes that table's state after any other failure. |
| Send a descriptor whose last family is invalid | Chosen. The master runs its checks before it starts a procedure, and names that family only if the rest passed. |

The master loads a coprocessor's class but does not start it. One that throws in `start` passes the probe, so a serving table
at the remote site also gets `hbase.coprocessor.abortonerror=false`. Suspending every coprocessor would be safer, but a promoted
Phoenix tenant would not work.

The master caches the first result for a cipher, good or bad. A probe with a foreign key would break encryption for every table,
so keys are unwrapped in Tallow's process. A site with no master key is the one refusal that is left: the alternative is plain text.

Changes are recorded in the descriptor, because a failback starts from a snapshot of the promoted copy and has nothing else.

## The failback that never ended

After a failback to an empty source, the re-baseline restarted 78 times. Splits were the first suspect. The cause was a lookup by name:
the server answered the agent's snapshot collection for the promoted branch, which needs no snapshots, so any
re-baseline of more than ten seconds lost its own. Splits did hide a second fault: a replacement was recognized by its region ids, which
a split changes.
