# Samples occupied every RPC handler during a slow WAL roll

- **Found by** an independent tester (a model). A WAL's next file was placed on a silent DataNode. After 30 s all 16 handlers waited inside the plugin, and a get from the MemStore took 28 s.
- **Cause.** A sample read the synced length under HBase's roll lock, which a roll holds while it creates the file. Callers gave up after 4 s and called again, and each abandoned call kept its handler.
- **The same mistake elsewhere.** Samples and drains called the NameNode on a handler. The backlog flag was written under the record writer's monitor, so a paused NameNode blocked every hook behind it. With `hbase.wal.hsync`, a tenant's first put without it waited for the spool.
- **Fix.**
  - `WalTracker` reads the current writer without the lock, except while HBase replaces it. Recovery points, flushes and openings thus go on during such a roll.
  - `BoundedCalls` runs samples and drains on other threads. A handler waits 4 s, and further calls are refused until the overdue one ends. The error is no `DoNotRetryIOException`, so agents of any release take it for silence and sample from storage.
  - `WriteBacklog` stores the flag on its own thread. DDL, openings, rolls and loads still wait for it. A loss during a put waits 1 s, and is then synced to the WAL.
  - A put that overrides `hbase.wal.hsync` is synced to disk until its tenant's marker is durable.
  - The same class bounds a refused write's read of the fences, a region's first requests while its opening's changes are logged, and the recording of dead servers' WALs.
- **Left.** At the remote site, a region's first write reads its fence from the master, with the timeouts of HBase's client.
- **Cost.** The plugin reads one more private field of HBase.
- **Tests.** `SampleServiceTest`, `WalTrackerTest`, `WriteBacklogTest`, `UnreadableFencesTest` and `UnrecordedRegionTest`.
