# Capture took missing evidence for no change

## Problem

Three inputs gave backups that were `complete`, passed `verify --deep`, and lacked rows.

| input | result | cause |
| --- | --- | --- |
| Phoenix's WAL codec; one index cell, then 100 puts of another tenant | 300 of 400 rows | An index cell starts with the length -1. The length check reported an end of file, and the reader went on to the next file. |
| a coprocessor adds a `METAFAMILY` cell to each edit | 0 of 100 rows | An edit was classified by its first cell. |
| the spool is copied, the WAL rolls three times, the copy is put back | 313 wrong rows | The next WAL was chosen from markers in the spool alone. |

An emptied spool also needed a restart of every RegionServer, and gave every tenant a new id.

## An older spool

The spool holds more than WAL markers: region epochs, the master's journal, loss records, table generations, pending bulk loads, cursors and queues.

| option | verdict |
| --- | --- |
| List HBase's WAL directories | The cleaner deletes the files that the older spool does not hold. |
| Move the control directory under HBase's root | The cursors would still go back, and two layouts would have to work during an upgrade. |
| Link each WAL to its predecessor, outside the spool | Kept. It proves order and length, but says nothing about the other records. |
| Capture again whatever still exists | Commit times depend on when samples were taken. The server trims an overlapping segment on the assumption that both versions are equal, so an entry near that boundary could vanish. |
| A counter per writing process, in the spool and outside it | Kept. One mechanism covers every kind of record, and any regression is a gap for all tenants. |

The counter also increases with each sample, because a spool can go back without losing any plugin record. That costs one rename per server and pass. A write costs three.

An agent that is paused across the swap had a view of the shards that never went back, and would have sealed an old queue from newer shards. The view now follows the store, and a queue that ends before the collected slices gets a gap.

Two consequences were found by reading, not by a test. Lost generations would order a reopened region before its predecessor, so the time of the reset is a floor for all of them. A pending bulk load that returns with the copy would be logged again after later writes, so it invalidates its table.

## A pass that commits after the swap

Found by reading, and open. Agent A starts a pass at sample time S and pauses. Agent B commits its own pass on the same revision, and log up to time X is shipped. The spool then returns to exactly that revision, and A commits a pass that has no loss. The swap's gap begins after S, or after another shard's progress in the copy if that is earlier.

If the repository's log reaches the start of that gap, the server discards all of A's pass, and the gap covers the rest. Otherwise the server appends A's log after X. A write that A timed up to X and B timed after it is then missing from the cuts between X and the gap. That needs a write that became durable between the two samples, and a lost history whose shipped log ends inside A's pass.

| option | verdict |
| --- | --- |
| Sample again before the commit, or limit the age of a pass | The pause can follow the check, and the copy then equals the spool that A expects. |
| Seal a pass only after the next one has committed | Closes it, at one more capture interval of lag for every tenant. Not built. |

## Tenant ids

An extended attribute on the namespace's directory would end with the namespace, but agents may only read that directory. A marker file in it makes HBase refuse the drop. The id is therefore stored beside the directory's inode id. The master compares inode ids after a reset, and ends a tenant whose drop the spool has lost.

## An entry past the synced length

Calling it damage at once was the first idea, and is wrong. FSHLog samples its length while another thread appends, and the asynchronous WAL splits a large flush into packets. Such a stream now counts as backlogged, and as damaged only after HBase's own sync timeout.

A crashed server's last file has no recorded length. The reader uses the last length that it sampled; past that length, an incomplete entry is either a partial write or a damaged length.

HBase's splitter stops at both, but the source still has the later entries that were flushed before the crash. A gap for every incomplete entry would re-baseline a server's tenants after an ordinary crash. The reader therefore searches the rest of the file for another entry's key. A flush syncs a marker before it writes a file, so a flushed entry always has a key after it, and that is a gap. Without one, the source has dropped the entry too. A partial value that itself contains a WAL key causes a needless gap. [Recorded lengths](capture-wal-lengths.md) detect a truncated file.

## Failed rolls

The first fault campaign with links reported a gap that no fault justified. HBase advances its current file name before it creates the file, and keeps that name if the creation fails. A sample could then name that empty file with the old writer's length, and the cleaner gave it a hold marker, but it had no link. The plugin now tracks the writer's file itself, and the reader follows only links.

## A family named METAFAMILY

HBase accepts it. The first attempt marked such writes in the WAL key, and the standby got 0 of 100 rows: HBase skips `preWALAppend` for an edit of only that family. The plugin now adds a marker cell.
