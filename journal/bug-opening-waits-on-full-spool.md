# A region's opening waited 10 s on a full spool

- **Found by** the [fault campaign](audit-live-log.md#the-fault-campaign): no write was acknowledged for 5 s after a region move.
- **Cause.** A hook's wait ends early only for an exhausted quota. After DDL had met the full spool, the opening failed on the master's backlog flag before it wrote anything, so it never saw the quota.

| option | verdict |
| --- | --- |
| Never wait while the master has a backlog | A backlog that ends within 10 s would then cost each opening a gap. |
| Put the cause into the master's flag | A new stored format, and the cause may change while the flag stays. |
| Create a file of one byte when the flag is found | Chosen. It meets a quota of names or of space, and runs only on that error path. |

`OpeningReaderTest` fails without it.
