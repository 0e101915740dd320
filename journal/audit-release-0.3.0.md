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

## The fixes

Two more testers read the changes for 30 minutes, and found five regressions. Four are fixed.

| part | exercised without a failure | only read |
| --- | --- | --- |
| source | a rolling upgrade of the source from 0.3.0 under load; master failovers and RegionServer kills; splits, merges and 489 moves with open scanners; loads with equal keys; DDL during fulls | clock verification, invalid WAL entries, refused loads |
| remote | reverts; three promotions and failbacks; restores to both sites; retention and erasure. No fault was injected. | request bodies, tokens, lost commits, key loads, the backfill watermark |

Nobody independent has tested the fixes of holds, of the queue of fulls, of link ranks, of held WALs, of alerts and of repairs, or most of those for unusual names at the remote site.

Both found no changed test weaker, with one remark: `ControlsTest.pendingCommitOfAFailedHoldCannotFollowARelease` no longer runs `setHold`.

Leads:

- MOB store files that are loaded into a family without MOB read as references at the source, and as values in copies (one run).
- A compaction that fails after `logPurge` stays in `committingPurges`, so each flush logs its marker again.
- Lowering `VERSIONS` under `NEW_VERSION_BEHAVIOR` is a table gap above 512 stores, 16 GiB or a search of 5 s.
- Restored tables with coprocessors keep the attribute `tallow.restore.snapshot`.
- `repository.minimum-retention` cannot be set to zero.
- A failure between a revert's write and its check skips the check, and loses that batch's counts.
- On a link of 1 Mbps that was configured as 800 Mbps, a table full of 2 MB stayed at 0% for two minutes, once, under heavy load.

## 99bec6d6

| part | run | result |
| --- | --- | --- |
| core | 350 s with 44 faults: 173,587 rows, 110 restores, 309 standby scans | All matched the record. The worst recovery point was 89 s old. |
| core | random DDL, loads and compactions, without faults: about 416 restores and 581 standby comparisons | 12 differed: [after splits](bug-split-compaction-purge-not-logged.md) and [around tombstones](bug-fuzzer-masked-cells-differ.md). The checker found a planted error. |
| clients | about 30 tenants with unusual names, attributes and sizes; request bodies; tokens; webhooks across outages | Five bugs. |
| operator | a rolling upgrade from 0.3.0 with a held and a promoted tenant; failbacks; a hold across a drop | One bug. No fault was injected, and the loaded plugin's version was not confirmed. |

Not checked: the cap, hundreds of tenants, S3, key rotation, repairs, drills, seeds, and promotion under faults.

Leads:

- `tenant erase` was refused once because of a pin, 11 minutes after the tenant's last restore.
- The documented recovery of a lost promoted copy omits `--keep-ttl`, so a failback would remove the source's TTLs. `promoteCopy` enables a stale table that its owner disabled.
- A standby loads no stale table while any is invalid, so frequent clones may stop its sync point.
- A standby family whose name is not UTF-8 aborted a RegionServer once, in HBase's WAL replay.
- A promoted tenant's token saw the source's later cuts as restorable in its timeline.
- Three fuzzed tenants hung on an offline source region or an unfinished procedure.
