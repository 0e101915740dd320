# Continuous DDL kept a promoted tenant without a backup

- **Found by:** a developer (a model), on a running cluster.
- **Symptom:** While one of five tables was altered 160 times in a minute, no full of the promoted copy completed. With one alteration every 20 s, a full completed about every 3 s. No backup was wrong.
- **Cause:** A promoted copy has no log, so its cut is a read point that each region holds in memory until its table's snapshot. A region that closes loses it, as after DDL or a move. The tables' snapshots are taken one after another, so a tenant with many tables is exposed for longer.
- **Fix:** After a failed cut, the next one has the master delay the tenant's table DDL and requested moves (`DdlDelay`). It waits for the running ones, and releases each table after its snapshot. A table with a waiting request goes first. The checks that discard a cut are unchanged.
- **Cost:** Such a request waits for at most 50 s in one of the master's handlers. The plugin refuses none. By HBase's source, two clients' alters of one table that wait together conflict like any concurrent ones: the second change of a family gets `ConcurrentTableModificationException`, and the later whole descriptor wins. HBase reads the descriptor before the hook, and answers a retry with the first failure, so the plugin can neither renew nor repeat the request.
- **Not covered:** [Reopenings that the master cannot delay for long enough](bug-reopened-region-loses-promoted-cut.md).
- **Test:** `StandbyApplierIT.secondCutSucceedsUnderContinuousChanges`.
- **On a running cluster:** Three fulls completed while four clients altered, moved, created and dropped tables without a pause. None of their 194 changes failed, and the longest took 5.3 s.
