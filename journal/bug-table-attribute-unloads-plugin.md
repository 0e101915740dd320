# A region that reopened without the plugin caused no gap

Found by an independent tester (a model). A table attribute replaced the list of region coprocessors. After its removal, complete backups lacked the `SKIP_WAL` writes of that period.

**Cause.** The entries of the opening without the plugin were given the epoch of the region's previous opening on that server.

**Fix.** Capture compares each open marker's sequence id with the presence record's, and invalidates the table if they differ. A server that finds a region without hooks also records that loss in the sample that begins to hold the tenant.

**Cost.** A table full after each such period.

**Test.** `UnloggedChangeIT.regionThatReopensWithoutThePluginIsALossOfItsTable`. The original reproduction passes on a cluster.
