# WALs that stay open, and WALs that are truncated

## A rolled WAL on a silent DataNode

Block recovery tries to connect to a silent DataNode 45 times for 20 s. Capture waited for a rolled
file's closed length, so it [stalled the tenants of live servers](scale-reference-conditions.md) for about eight minutes.

| option | verdict |
| --- | --- |
| Read up to the length in the next file's link | Loses writes. That length is first recorded before the old writer stops. Even the last one omits unacknowledged entries that two replicas have, and HBase replays those if the server dies before it writes them again. |
| Read up to the visible length of a replica | Replicas differ, and recovery may choose another length. |
| Record the synced length after the next successful sync | Chosen. `AsyncFSWAL` appends every unacknowledged entry to the next file, so that sync proves that the rest of the old file holds only duplicates. |

The marker is written only if the file is still open a second after the roll, so an ordinary roll costs
nothing. `FSHLog` does not append again and gets no marker; HDFS repairs its pipeline instead. A synced
length inside an entry also waits for the close. A dead server's tenants wait for HBase's split, as its
regions do.

Hadoop's client remembers a failed DataNode only within one stream. Its dead-node detector forgets a node
with its last stream, and is not consulted for the length of an open block. Capture's client therefore
sorts replicas itself. Bulk-loaded files had the site's timeout of 60 s, and now use that client too.

## A dead server's last WAL

No link has that file's length. A truncation at an entry's end was detected only below the cursor, or below
a length that the same agent had sampled. A lost entry matters if the source still has it, and that has two causes.

| the source has the entry because | evidence | cost |
| --- | --- | --- |
| it was flushed, or is the marker of a load or purge | the synced length, recorded before the flush writes its file or the pending record is deleted | one rename per flush |
| HBase replayed it before the truncation | the archived file's length, recorded before a region opens | two listings per opening |

The successor's open sequence id was the first idea. It is no count of entries: flushes and failed writes use
ids, and an opening skips some. Capture would also have to store the last id of every region, and could not
retire a server until all of its regions had reopened. Storing every sampled length costs a rename per
server and pass, and adds only entries that the source has lost too.

Two cases have no evidence. A power loss can take unflushed, unread entries from the source and the
backups alike; `tallow check` warns of that setting. A file can also be truncated between HBase's
split and the next opening of any region, or the marker's write can fail.
