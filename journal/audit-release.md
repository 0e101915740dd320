# Audit of release 0.5.0

An independent tester (a model) that wrote none of the product listed its promises, read the mechanisms since 0827f16c for weak points, and ran histories on dev clusters through stock clients, the command line and the API.
The machine's load average was 150 to 450, so no time here is a measurement. Tenants had a few megabytes. The drivers are not in the repository, and each history ran once unless it says otherwise.

Clients wrote without retries. Beside `HistoryWorkload`, the tester's own ones sent two-family puts, deletes and increments, and recorded each request's site, interval and outcome.
Two writable sites would show as an extra change of site in that record, or as a repeated or reordered value of a counter.

## Found

| finding | kind | state |
| --- | --- | --- |
| [Restores of a switched tenant failed, or became promoted tenants](bug-fence-logged-as-tenant-property.md). | wrong answer | Fixed. None of the second run's restored namespaces had a fence. |
| [After a failback to a rebuilt source, a new namespace inherited the dropped tenant's id](bug-rebuilt-source-ignores-drop.md). | wrong answer | Fixed. Repeated on 81a173a5, and it passes. |
| A standby lost a file, and was snapshotted before its next scrub. A restore cloned that snapshot, and completed without a row. Two tenants showed it, and a third without the loss passed. | wrong answer | Fixed before clones were merged. Repeated on 81a173a5, and it passes. |
| By reading: the new MOB cleaner took a link whose target had just been archived for a compacted file, and could archive referenced values. | loss | Fixed, with a unit test. Not run on a cluster. |
| [A master's backlog outlasted a NameNode's pause](bug-master-backlog-outlasts-its-cause.md). | stall | **Open.** |
| A forced promotion of the source warned that "the source" may still accept writes. A switchover's timeout could lack its cause. | messages | Fixed. |
| A switchover cannot begin while the standby is over 3 s behind, as under continuous DDL. By reading, erasure leaves a rejoin's snapshots. | limits | The manual now says both. |

## Switchovers under faults

Clients wrote to both sites throughout, beside region changes and fulls. A fault began while a tenant drained or activated. The faults of the first two runs were kills and pauses of servers, agents, masters and RegionServers at both sites,
pauses of each NameNode, a remote DataNode and the remote ZooKeeper, a killed source DataNode, and a cut link. Each term's standby was scanned, and a time in each term was to be restored.

| build | tenants, faults | switchovers (during a fault) | lost writes, two writable sites, wrong rows | restores |
| --- | --- | --- | --- | --- |
| 2f842f2c | 8, 33 | 106 (103); 10 more cancelled | None, in 177,478 acknowledged requests. | **Only 88 of 114 terms were restored.** The first finding failed or refused the others, partly through namespaces that the tester created to avoid it. |
| 5445e2c8, with that fix and tentative terms | 12, 23 | 58 (57); 81 more cancelled, 14 of them in the activation | None up to each term's scan. The run was ended without its final comparison. | 67 of 70 terms. The tester's client had submitted the other three twice, and did not check the first job. |
| 81a173a5, after the last changes for speed; one server and one agent | 3, 3 (each killed, and the link) | 9 (9) | None, in 12,187 acknowledged requests. | All 12 terms. |

**No single run has both 100 switchovers and a restore of every term.** The second was meant to, and stalled on the open finding. Most of its cancellations fell in that stall.

## Other promises

| promise | history | result |
| --- | --- | --- |
| P1, P4: cuts inside a server's silence; held batches; group commits and folds | Build 35565d71, with `FSHLog`, compressed WALs, a roll every 6 s, a fold every 20 s and the default session timeout. Six pauses of a RegionServer: alone, after a DataNode's restart, with a killed agent, a paused DataNode or a paused master, and for 52 s, beyond its session. Agents and a RegionServer killed with unconfirmed log. A server killed and paused. | 45,909 acknowledged requests. 27 standby scans, both sites at the end and 29 restores (12 with clones) were exact, with no event. Four different cuts lay inside a RegionServer's silence. **The cuts of the 52 s pause were not restored,** because the run was ended. |
| P5 in those faults | The least recovery point just before each fault ended. | It was under 5 s old with a silent RegionServer, also after 52 s. It had not reached the fault's start after 10 s with the master paused too, or after 6 s with a paused server. |
| P1, P2: deltas, parity, expiry and pages | 44 fulls with a retention of 150 s, an incremental every 2 s, kills of a server, and a switchover and back. The build had pages of 8 entries and 15 s, instead of 1,024 and two hours. Three objects were deleted, one of them a base of seven fulls. | 12 restores, some near the retention's end, were exact, and two expired times were refused. Each object was rebuilt. Servers then started on a repository copy, and its restore was exact. |
| Promotions and rejoins | Three tenants with MOB and three versions. A promotion with the link down, and forced ones of each site with the other's HBase paused. Agents, a server, RegionServers and a master died during the rejoins. | Both sites were equal after each, and nine restores were exact. The first rejoin's snapshots had the 393 writes that the new primary lacked. **The later two are unchecked:** an error in the driver skipped the remote site's snapshots, and its third check then stopped at those writes. A restarted old primary accepted writes for about 10 s. |
| Offline promotion | The remote site is killed while primary, and returns. | As the manual says. |
| Restores by cloning | Four rounds of backdated puts and deletes, purges and bulk loads. | Cells, descriptors and time-range scans equalled the repository's restore. After further backdated puts, two clones showed more. The one that was examined had compacted all its files on opening, and so purged tombstones. |
| Other features across terms | Revert, history, a hold with a promotion, a drill, a restore into the tenant's namespace, a recreated namespace, a clone of another switched tenant's snapshot. Bulk loads, unlogged puts and region replicas through three switchovers. | No difference. |

## Read, without a finding

Stored samples; the replay of held batches; the group writer, its collector, folds and overlapped commits; two frames in flight; pages and retention; deltas and parity; the coordinator and tentative terms.
`MemoryBranchRecords` answers like `HBaseBranchRecords`, except that the real one throws if its table is missing.

## Not checked

- P3 and the caps, F2's outage, P5 under real load, and any size or speed.
- DDL that races with a drain: the tenants with continuous DDL never began one.
- Rollbacks of a store, power loss, clock skew, S3, Kerberos, tokens, NameNode HA and upgrades.
- Encrypted or several WALs per server, a lost WAL with held batches, a full capture memory, and a dropped tail.
- Two damaged members of a parity group, damaged pages, and whether a chunk reached 32 layers.
- A clone of a standby with a damaged block, which a restore samples and can miss.
