# Judging restores from the clients' side

## Problem

A restore or a standby has to be compared with what was written, at a time when writes were in
flight, through crashes, without using any of the product's code.

## Options for the expected state

| option | result |
| --- | --- |
| Model HBase's semantics in the checker | Rejected before building. Server-assigned timestamps are not returned for puts and deletes, and a delete and a put in the same millisecond, a backdated put or a version delete depend on them and on flush timing. The model would have to accept sets of states, or forbid those requests. |
| Hash the source table at the cut | Needs the writers stopped, so it cannot judge a cut taken under load. |
| One writer per row, read back before and after each request | Chosen. The states are exact, timestamps included, and the commit order is known. It costs three RPCs and about 1 kB per request. |

Rows with one writer never exercise concurrent commits, so each table also has a counter and a
same-timestamp cell that all writers share. Increments return their position in the commit order;
puts are judged by real-time order and a final read.

## Client retries

A retried request can be applied twice, or its first attempt can land after later requests. Writes
of the history workload therefore use a connection with no retries. After an unknown outcome the
row takes no more requests unless a read shows the effect. The traffic generator keeps retries and
is idempotent instead: each put replaces a whole row and carries its batch's timestamp.

## Checking large tables

Keeping every row's digest needs memory in proportion to the table. The traffic generator
regenerates its batches from the seed and compares sums of digests in 4,096 buckets; only rows newer
than the required prefix are held. Its record is 24 bytes per batch.

## Findings

- The first run against a source without the plugin reported 9 rows after a RegionServer kill. The
  five that were printed were all acknowledged `SKIP_WAL` writes that stock HBase had lost.
- A source row that changes without a write is recorded as two valid states. So a write that the
  source itself loses is reported only until the row is next read.
- Wrong guess: that such changes are too rare to matter. In the second run of the end-to-end test a
  version delete uncovered an older version, which vanished from the source within a second with no
  write, as happens when a flush that began before the delete ends. The restore kept the version,
  which is valid, but the checker allowed that only until the next write to any column of the row.
  It now lets exactly the cells that changed without a write differ from then on.

## Causes of a change without a write

Accepting every such change hid any cell that the plugin's own flush and compaction scanner lost. The
checker now keeps each row's puts and tombstones and accepts four kinds of change. It still predicts no
state: the rules are necessary conditions. A put whose timestamp the server chose, and that no read
showed, counts as newer than any cell. Rows are now read through the connection that writes them,
because a stale read from a RegionServer that resumes after a pause would look like such a change.

## Row mutations that fail and are applied

About one run in 40 with a RegionServer or DataNode kill reported a change that no request explained.
One row showed a whole `RowMutations`, and another only a column delete.

`HTable.mutateRow` gives `AsyncProcess` one action per mutation, and one callable that sends them all.
`groupAndSendMultiAction` locates each action separately. When `hbase:meta` comes back between two
lookups, the first action fails with a connection error, the second sends the whole request, and the
caller gets a `RetriesExhaustedWithDetailsException` with one cause. The checker took that for a rejection.

The second case has the client's message `Cannot get replica 0 location` for that row and column, 332 ms
before the read that showed the delete. Its put probably had only that column, which the delete masks.
Such an error is now an unknown outcome, whose effect is still checked against the request.

Wrong guess: that a RegionServer had returned a `ConnectException` of its own, to a DataNode, after the WAL append.
