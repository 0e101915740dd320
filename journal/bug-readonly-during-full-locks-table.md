# Setting `READONLY` during a full stopped the full and locked the table

Found by an independent tester (a model).

**Symptom.** The full never ended, and the next `modifyTable` hung.

**Cause.** A full chooses between a flushing and a plain snapshot before HBase locks the table. A flushing one that
queued behind the change then ran on read-only regions. HBase refuses their flush, retries it without limit, and cannot
abort the snapshot.

**Fix.** At both sites, the plugin lets a snapshot's flush of a read-only region run (`SnapshotFlush`). The order of the
change and the snapshot then does not matter.

**Cost.** The plugin sets a private field of the region during that flush. Tenants' own snapshots of read-only tables
now end too.

**Test.** `TenantIsolationIT.flushingSnapshotOfAReadOnlyTableEnds`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
