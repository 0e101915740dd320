# Tests of release 0.3.0 and of its fixes

Independent testers (models) ran these on one machine. Their finds are in [Bugs](bugs.md).

## Release 0.3.0 (ec867721)

| part | run | result |
| --- | --- | --- |
| core | 400 tenants for 21 minutes: 205,738 recorded writes, overlapping fulls, a link outage into the cap, a master kill, all agents down | 660 restores and 1,798 standby scans matched the record. The spool stayed under the cap, and each of 99 evicted tenants was reported. The checker was not tried on a planted error. |
| S3 | an in-memory server with pages of one key and 3% failures; four server kills | 71 restores were exact, and 26 drills passed. |
| operator | promotion with pending backfill; source-side kills in failbacks; 12 schema variants; single-node partitions; 0.2.0 and 0.3.0 daemons together | No wrong row, in one run each. A master kill stalled one failback on regions in `CLOSING`. |

Not checked: RegionServer, NameNode and ZooKeeper faults at that size; seeds; install and uninstall; the code's assumptions against the documents of S3 and ZooKeeper.

## Leads, not reproduced

- Each agent reads all loss records every second, and they stay for 30 days. With 793, `tallow events` took 19 s instead of 6 s.
- `StreamReader.read` handles all consecutive missing WALs in one call, which timed out once. The WAL cleaner lists a server's markers for each file.
- `Restores.submit` leaves a pin of two days if it fails.
- A directory repository has no identity, so a server without its mount would start an empty one.
- An alert that the receiver always rejects blocks all later ones. Corruption and the loss of a standby have no metric.
- A paged listing of `FactStore` can miss both the old and the new object.
- An agent that is cut off from ZooKeeper keeps its member list, so two agents could run one failback.
- A hold does not stop a failback that has started. A failback of a paused tenant waits instead of being refused.
- During a second promotion, `restore NAME --backup ID` looks for the first promotion's fulls in the wrong catalog.
