# Catalogs that a server does not own

Part of the [live log](live-log-plan.md). [Pages](live-log-pages.md) bound one catalog, but every server still kept all of them.

One job opened them all: the search for dropped standbys. It now reads only its server's tenants. Requests and moves of tenants open others, so a server frees those every 10 minutes.

| option | result |
| --- | --- |
| Remove the catalog's object from the repository's map | Appliers and job workers hold it, and compare it by identity. |
| Free a catalog that was not used for some time | A status request visits every open catalog. |
| **Free the state inside the object, whether or not it is used** | Chosen. The next use reads storage, as after a restart. The process then cannot repair a hole in that log from its history; the owner still can. |

A server that is alone still owns every catalog.

## 400 days on one server

The [earlier measurement](live-log-pages.md#measurements) had 99 to 222 MB for a fifth of the tenants, so one server seemed to need over 512 MB. That was its generator, which commits a week at once: a log keeps the commits since its checkpoint.

This time a real installation had one agent, one server with a heap of 2 GiB, a repository in a directory in memory, and 400 tenants with standbys. A scratch program prepended 400 days of the reference load to their catalogs: 45 million parts and 15 million backups in 169,622 pages.
The pages exist and the parts do not, so the scan for orphans, the scrub and drills were off. It paged every entry. A running server leaves about 400 of each tenant in the state, which adds about 40 MB (computed).

| | first run | second run |
| --- | --- | --- |
| load average, on 32 cores | 200 to 240 | about 320 |
| live heap of the whole server | 161 MB | 163 MB |
| from the process's start until all backups and standbys are current | 41 s, with 52 s of CPU time | 67 s, with 58 s |
| `tallow status` | 5.9 to 6.2 s, with 2.7 s of the client's CPU time | 4.2 to 7.3 s, with 2.5 s |
| `tallow report`, without samples of those days | 3.1 to 3.3 s, with 1.7 s | 2.5 s, with 1.4 s |
| `tallow backup list` of 38,400 backups | 7.3 to 8.0 s, with 3.9 to 4.4 s | 6.2 to 11 s, with 3.2 to 4.6 s |

**The heap meets its target of 512 MB,** and `tallow plan` gives about 180 MB for the catalogs (computed). So nothing was built to free a lone server's catalogs.
**The times do not show their targets of 15 s and 2 s,** because the machine was six to ten times oversubscribed. A third of the restart's CPU time is the JIT compiler's, and a seventh reads the catalogs.
The server answered the status in 0.7 s, and the 14 MB of backups in 0.8 to 2.1 s. `backup list` probably misses 2 s on an idle machine too: its client is one thread.

Between the two runs, `Times` stopped compiling four patterns for each time that it parses, which was a third of that client's samples. With the history, the schedule and the reports took a fifth of the server's 0.85 cores, mostly to list chains.

## A restore beside an unreadable group log

[The audit](audit-live-log.md) left this open. A restore now pins, and if the tails are unreadable, it goes on with the committed state when that has its backup or its time. Any other request removes its pin and fails, because the latest cut would omit confirmed writes.
