# The commit log

## Problem

Create-if-absent stops being a compare-and-swap once old commits are trimmed: a paused writer can
create a trimmed number again, and a slow reader can read that file.

## Decision

One listing gives the head and the newest checkpoint. Only versions below a checkpoint are deleted,
so a name at or above it is authentic. Writers list after creating and readers after reading. An
unchanged log costs one listing; a commit costs two and a create.

| option | why not |
| --- | --- |
| Probe for the next number | Cannot tell "no new commit" from "trimmed". |
| Skip the listing before a commit | A store that came back older would get a hole, which is permanent. |
| Report "unknown" whenever a checkpoint passed the commit | Routine under contention. Checkpoints carry the last 64 commit ids, so the writer finds its outcome. |

A checkpoint is due when the commits above the last one, at 2 KiB extra each, outweigh it (at least
32 KiB), or at 256 commits. A small log keeps under 20 files.

A local directory listing must report a file that vanishes before its `stat`. Omitting it can show
a log without its newest commits.

On HDFS, `SYNC_BLOCK` syncs at close without the NameNode call that `hsync` adds. Not measured.
