# Restores that clone a standby snapshot

## Problem

A restore rewrote its table: 16 core-s/GB against a roofline of about 11, and three hours for 10 TB by extrapolation. A prototype that cloned a snapshot of the
standby and replayed 10 MB took 3 s at 1 GB and at 8 GB, but compared only the visible cells. As the default path, a clone must equal a restore from the repository, also after later writes. A standby's files are not that table:

| the standby has | a plain clone then |
| --- | --- |
| tombstones that the source has purged | masks a later backdated put, which the repository's restore shows |
| overwritten versions in older files | returns them to a time range, and after a version delete |
| regions that are ahead of the sync point | holds part of a later step |
| cell TTLs | keeps them, where a restore removes them |

## Options

| question | rejected | why | chosen |
| --- | --- | --- | --- |
| a consistent snapshot | pause the applier | seconds to a minute of standby lag every hour | record `(from, to]`, and replay it like an interrupted step |
| applying the log | read the changed rows from the repository | scattered rows read the whole full, and only tombstones could hide the old cells | the applier's `TableStep`, in a fenced namespace |
| | bulk-load the raw log | wrong under purges and column resets; handling those rebuilds `TableStep` | |
| stale tombstones | clone only tables without a purge | excludes nearly every table with deletes | the promotion's guard, selected by a table attribute |
| | compact before publishing | costs the table's bytes | |
| the staging descriptor | write a copy of the manifest with splits off | a secured installation may not write to `.hbase-snapshot`; found before it was built | modify the clone without reopening, and count its regions |
| concurrent attempts | epochs in the job's namespace | that namespace also has unfenced loads | one namespace for each attempt; the job's snapshot name is the commit point |
| the cap | bytes | no default suits both 1 GB and 10 TB | a share of the table's size |
| TTL, kept deleted cells, `NEW_VERSION_BEHAVIOR`, MOB | more rules | their answers depend on compactions, and equality was not shown | the repository |

The first plan missed the excess versions. It counted the restored tables' links in the cap, but those keep no more than a copy would.

Tables below 1 GB get no snapshot: their restore takes about as long as a clone, and 400 small tenants would otherwise flush and snapshot every hour.
The master's listing of snapshots reads a file of each, and restores called it twice for each table, so they now ask the NameNode for one directory.

## Found in review

The catalog learns of a standby's lost file or rollback only at the second check. A snapshot in between lacked rows, and nothing in its manifest or clone showed that.
The server now scrubs the standby table and reads its mark after each snapshot, before it stores the record (`SnapshotKeeperTest`).

## Results

A table of 48 regions on one RegionServer, with 10,000 overwrites and 1,000 deletes after the snapshot. The times are the job's, and every restore had the source's digest.
**The machine's 32 cores had a load average of 270 to 580**, so only the ratios mean anything. The runs at 0.25 GB alternated.

| seconds | 0.25 GB | 2 GB |
| --- | --- | --- |
| by cloning | 54, 34, 28 | 34 (one run) |
| from the repository, same build | 34, 18, 35 | not run |
| stock HBase's clone of a snapshot | 15, 9, 25 | not run |

The 2 GB run was ended early, and release 0.4.0 was not run. So the target of 10 s is not shown. The one run at 2 GB suggests that the bytes do not matter.

Of the first run's 54 s, HBase's two clones took 14 and 18 s, and disabling the staging table 8 s; the replay and the scrub took 6 s. The time is thus about three passes over the regions, where a stock clone has one.
At 0.25 GB that is slower than a copy, which is a reason for the threshold. With 2,000 regions, 60 s needs a master that opens or closes 100 regions a second.
Taking the second snapshot with a flush would save the disabling. To save a clone, the log would have to be applied to the target table while the plugin refuses its clients.

`CloneRestoreIT` passed on two seeds. It compares the two paths for families with 1, 2 and 10 versions, and the fallback for a family TTL and a cell TTL. `SnapshotInspectorTest` and `SnapshotClonerTest` have the other excluded families and DDL. The simulation has no clones.

## Kills during a clone

A one-off run on one server and one RegionServer, with no client writing. The table had four regions, and two rounds of overwrites and deletes with a major compaction after its snapshot.
One process got SIGKILL in each restore, and was started again. All 11 restores completed with the source's 31,349 visible cells, and no earlier job's staging namespace remained.

| the job was | the server died | the RegionServer died |
| --- | --- | --- |
| cloning the snapshot | clone | clone |
| about to replay | clone | clone |
| replaying | clone | repository, naming the failed write |
| disabling the staging table | clone | clone |
| sealed, without a layout | **reported the repository** | not tried |
| publishing | clone | clone |

After the kill of a sealed job, the second attempt failed on the first one's snapshot. The job copied the table, reported that path, and published the first attempt's clone, whose cells were right.
An attempt now accepts that snapshot, and two more such kills reported a clone. No permanent test has this case. A snapshot that is still running when the next attempt seals can give the same wrong report.
