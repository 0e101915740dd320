# Tests before release 0.4.0

Independent testers (models) ran these on e534715b, on one machine at a load of 100 to 290 on 32 cores, so no timing is a measurement. They follow [earlier tests](audit-unreleased.md), and their 18 finds are in [Bugs](bugs.md).

## Runs

| run | requests and faults | checked | result |
| --- | --- | --- | --- |
| History checker, two runs | 349,577 writes, 106 bulk loads; 77 faults, among them kills of a NameNode, of ZooKeeper and of each whole site, an older spool, an older repository and four damaged objects | 302 restores, 899 standby scans; 19 restored tables were skipped during DDL | No wrong row |
| DDL fuzzer | | 55 restores, 59 standbys | No wrong row |
| Faults aimed by reading the plugin | NameNode outages inside a WAL roll and an alter; WAL replay after DDL | | Four silent finds |
| Clients | attributes, grants, quotas, cell ACLs, configuration updates; four minutes of faults in a mock S3 | 34 restores under the S3 faults were exact | Nine finds |
| Promotions | 8 with lost or pending backfill; 9 double round trips | both sites' rows | No wrong row |

The phases of promotion and failback, except `freezing`, were sampled with 22 tenants around each fault:

| fault | result |
| --- | --- |
| Server and agent killed | No loss, and one writable site. 13 tenants took over 170 s. |
| Both paused, with a takeover and a late resume; not in `reverting` | All correct. Separate runs found three late actions. |
| A repository from each phase put back after the failback | One from `promoting` left both sites read-only. |
| A repository from before the promotion put back in each phase | Five tenants lost their promoted writes. |
| A timeout that succeeds later | No verdict: the harness did not restart a master that had lost its session. |

## By promise

| promise | result |
| --- | --- |
| P1 | Broken by [NameNode](bug-namenode-outage-skips-wal.md) [outages](bug-namenode-outage-loses-ddl.md), [WAL replay](bug-recent-wal-replay-not-logged.md) and [a configuration update](bug-update-config-loses-purge.md). It held under random faults. |
| P2 | Held through 16 manual expiries and 21 by policy. |
| P3 | The losses above were not reported. The cap held, but usage reached only 27% of it. |
| P4 | Broken like P1, and by [the remote WAL's replay](bug-standby-replays-dropped-family.md). |
| P5 | Held; the worst age was 192 s. |

Not checked: eviction at the cap, scale, clocks, power loss, NameNode failover, HTTPS, keys, directory repositories, the dashboard, kills of HBase in each phase of a failback, and an emptied repository during one.

## Tests of the fixes

Two more testers (models) tried the fixes up to affd3b7a, mostly once each. They found one regression, in reverts, and four incomplete fixes. The corrections and later fixes have had no independent test.
Neither have drops after rollbacks, pins, drills, holds in a full shard, suspended attributes, promotions with a full or older repository, or a process that dies in a NameNode outage.

## Leads, each seen once or only read

- After an 11 s pause of the only server, `standby failback --timeout 80s` exited with 1 after 10 s, and changed nothing. This is [fixed](bug-failback-ignores-timeout.md).
- A split inside a net segment makes a promotion reload the whole standby, probably because of the purge that follows it.
- Including a paused tenant again logged "an operator resumed the tenant".
- `LinkTransportTest.logDoesNotWaitForTheWindowOfALinkThatCollapsed` once measured 8,026,467 bytes against its limit of 8,000,000, at a load over 100. The count includes bytes in flight. Excluding them under the same limit was rejected as less strict.
