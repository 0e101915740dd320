# What the source plugin records, and where

## Which WAL files exist

Capture must notice a WAL that was deleted unread, also when the cleaner failed to load. File numbers
are timestamps, so a listing cannot show that one is missing.

- Listing `WALs/` and `oldWALs/` on each roll, with a released position per server: no proof of
  completeness, and the listing grows with every server's backlog. Rejected.
- One empty marker per file, created before the roll takes effect: chosen. The marker is the file
  list, the hold and the evidence of loss at once. A loss record that cannot be written on a full
  spool therefore costs only the cause in the report.

A server without the plugin records nothing, so its WALs are claimed from the archive. The first
version listed the archive only after a 15 s pause between listings, assuming that no server lives
shorter; a cluster test's server did, and its writes left no gap. The archive is now listed whenever
the modification time of `WALs/` changes.

## Which epoch an entry belongs to

- The epoch as a WAL key attribute is self-describing, but adds about 25 bytes and a map to every
  write (estimated, not built).
- Matching by sequence id fails after truncate-region, which restarts ids under the same name.
- Chosen: the presence record holds the WAL's synced offset at the opening, and entries match by
  offset. The write path pays nothing.

HBase's region ids do not order a restored, cloned or truncated region after its predecessors. The
master writes a generation per table before such a change, and an epoch's id is raised above it.

## DDL

Logging after a procedure lets the new regions' cells precede the table's creation. Logging before
is wrong if the procedure rolls back. Chosen: log before, hold the tenant's resolved time until the
procedure ends, and turn a rollback into a gap over the held range.

Raising VERSIONS or TTL exposes whichever cells no flush or compaction discarded. Suppressing the
discard would change tenants' disk use, so the table is invalidated instead.

## Version deletes

A column reset must reflect every write with a smaller sequence id, but writers share row locks.
Exclusive row locks in `preDelete` would be taken outside HBase's order and could deadlock. Chosen: a
read-write lock per region between `preBatchMutate` and `postBatchMutateIndispensably`, exclusive
only for batches with version deletes. A raw scan would also return masked puts, which a later purge
would expose in replay under their new sequence id, so survivors are read by paging time ranges.

A closing region refuses that read. Treating the refusal as a hook failure would turn a region move
under version deletes into a re-baseline, so it is passed to the client, which retries.

## Bulk loads

The first version logged loaded cells under the id in the file's name. A snapshot between the load's
flush and its commit has a cutoff at that id without the file, so it needed a lock against snapshots.
The marker's id needs none, but exceeds the id of the compaction input that holds the cells, so a
purge would have unmasked them. The purge limit is therefore raised to just below the store's first
unflushed edit.

## Reading

HBase's tailing reader reopens the file and reads its trailer on each reset, swallows I/O errors, and
reads an unbuffered stream. It now runs over `WalInputStream`, which buffers, follows the file,
stops at the synced length and keeps I/O errors, so that an unreachable DataNode is retried and only
damage becomes a gap. The parser is never reset, so a compressed WAL is read once.

## A region that opens while the spool is full

The presence record holds the table's generation. It was read when the record was written, which could
be after a later truncation, so a late record was a loss. A quota does not stop reads: the hook now reads
the generation and the pending changes on a second thread, and only the write is late. The backlog flag
already stalls every tenant until then. The loss remains if the read fails, or if the master is
backlogged, since its unwritten record may be that table's generation. Reserving names in the spool was
rejected: HDFS refuses any new name while the directory is over its quota.
