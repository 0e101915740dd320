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

## Second tests

Three more testers (models) ran these on a75b2f55, which has all of those fixes, at a load of 120 to 335. Their ten finds are in [Bugs](bugs.md).

| run | requests and faults | checked | result |
| --- | --- | --- | --- |
| 300 tenants, a cap of 200 MB | 388,092 writes; 300 fulls, a 277 s outage, eviction, 4 master kills | 345 restores, 583 standby scans | No wrong row. The spool peaked at 137 MB, and no small tenant had a gap. |
| History checker, three runs | 143 faults, among them NameNode kills, configuration updates and an older spool | 420 restores, 1,206 standby scans | One run failed after HBase had abandoned a WAL split. No wrong row in the others. |
| S3 with short pages and 5,900 faults | | 99 checks of a workload, 8 deep verifications | Clean |
| A webhook that failed 88 of 108 deliveries | | every alert | Each ended in an acknowledged `resolved`. |
| Revert fuzzer, 10 kinds of family | repeats, undoing and widening | 120 checks | Two differed. In both, a repeated revert applied a later backdated delete to the version's original timestamp, as the model prescribes. |
| Promotion and failback, 10 tenants in staggered phases | 519,000 writes; 9 pauses that outlasted Tallow's calls, 2 kills of HBase, a full, an older and an emptied repository. One pause and one kill fell in `freezing`. | both sites' rows | No write was missing beyond the reported sync point, and one site was writable. |

P1 to P4 held except for the finds, and every tenant caught up. Not checked: clocks, damaged WALs, NameNode failover, link rates, the standby's and the pinned caps, keys, tenants' tokens, faults in `protected`, and every fault in every phase.

Three further testers (models) tried the fixes up to 369ed0e7, mostly once each. Their ten finds are in [Bugs](bugs.md); three were regressions.
A history check with 10 kills of NameNodes and masters had no wrong row in about 90 restores and 708 standby scans, nor had a fuzzer without TTLs in 13,200 rows.
They only read the delay of DDL, the archiving of split parents, blocked standby DDL and the scrub's hour. The fixes after 369ed0e7 have had no independent test.

On ae0d06b7, the upgrade from ec867721 under load passed. On 369ed0e7, 26 of the scripts of earlier finds were run once, and passed.

## Third tests

Three more testers (models) ran b8c347d1, at a load of 120 to 340, and made eleven finds. [The audit of the core](audit-core-0.4.0.md) has one's result by promise: no wrong row in 199 restores and 589 standby scans.

| part | held | not checked |
| --- | --- | --- |
| Clients | 19 table configurations through revert, standby and restore; three reverts of 12,000 rows under 33,000 writes and faults; 40,000 requests to a mock S3 with 2,200 faults; 40 bad requests | The dashboard, real S3, loss alerts |
| Operator's tools | The upgrade from 6d87944, with 12 restarts, a hold, a failback and an erasure; promotions and failbacks with full disks | Backfill during that upgrade, seeds, random faults in a failback |

Two testers (models) then tried the fixes up to a9f5ddc4. They found three incomplete fixes, which were corrected, one open bug, and no regression.
They ran cell TTLs under moves, splits and kills (520,000 mutations), the journal's limit, barriers with a clock 20 s ahead, entries of up to 110 MB, reverts of a family's drop and rollbacks of the remote HBase.
No independent tester has tried the later fixes, nor those of older spools, full-spool hooks, two arbiters, the collapsed link, lost blocks, the scrub, concurrent reverts or abandonment with a full repository.

The 133 scripts of earlier finds were run once each, spread over b8c347d1, edca5d2c and 122c8983. 125 passed, and none failed.

- No verdict: `paused-master-stale-ddl` (three of its four attempts passed before it broke off), `paused-regionserver-corrupts-promoted-full` (a RegionServer had not started yet) and [`revert-wide-row-exhausts-heap`](bug-revert-wide-row-exhausts-heap.md).
- Not run: `large-batches-exhaust-agent-heap`, `long-family-name-not-restorable`, `many-tables-with-grants-stall-all`, `stale-load-holds-fill-wal-budget` and `user-coprocessors-abort-remote-hbase`.

`bin/tallow demo` passed from a fresh clone of 92e87f1b. The [campaign](faults-seed-205.md) has no complete run since a75b2f55.

## Cost

Three alternating runs of `tools/cost-benchmark` with 120 tenants. No run failed or had a wrong row. The second run of 8e4a7e27 had a noisy host, and gave its worst age, full and restore.

| median (range) during a full | ec867721 | 8e4a7e27 |
| --- | --- | --- |
| remote NameNode calls per second | 433 (432–491) | 591 (585–684) |
| source NameNode calls per second | 492 (476–497) | 503 (493–574) |
| cores | 6.3 (6.2–6.6) | 6.5 (6.4–6.6) |
| worst recovery-point age, s | 15.1 (15.0–17.1) | 15.3 (14.6–18.6) |
| full, s | 34.2 (30.3–35.5) | 31.3 (31.2–39.5) |
| restore, s | 6.5 (6.5–7.6) | 6.9 (5.5–8.4) |

## Leads, each seen once or only read

- After an 11 s pause of the only server, `standby failback --timeout 80s` exited with 1 after 10 s, and changed nothing. This is [fixed](bug-failback-ignores-timeout.md).
- A split inside a net segment makes a promotion reload the whole standby, probably because of the purge that follows it.
- Including a paused tenant again logged "an operator resumed the tenant".
- `LinkTransportTest.logDoesNotWaitForTheWindowOfALinkThatCollapsed` once exceeded its limit under load. That was [a bug](bug-collapsed-link-resets-repeatedly.md).
- With 300 tenants on the loaded machine, `status` timed out for minutes and showed every tenant as `stalled`.
- Fixed since: [a split on a full spool](bug-split-on-full-spool-causes-gaps.md), [a failed `postDeleteNamespace`](bug-failed-hook-skips-namespace-drop.md), and [snapshots of clones](bug-truncation-deletes-split-parent.md) in a truncation.
- After an older spool, a tenant got a `cap_breach` at 13% of the cap. This is [fixed](bug-loss-reported-as-cap-breach.md).
- Three leads in reverts were reproduced and fixed: [an empty row key](bug-revert-of-empty-row-key.md), [FIFO compaction](bug-fifo-table-loses-sanity-checks.md) and [the conflicts of two jobs](bug-concurrent-revert-counts-conflicts.md).
- A scrub counted two short outages of one object as an hour. This is [fixed](bug-scrub-adds-short-outages.md).
- An outage of the remote NameNode does stop expiry on S3, and must: only its records tell whether the repository is an older copy with a shorter retention. Expiry continues afterwards (`RetentionRecordsTest.olderRepositoryExpiresNothingWhileTheMarkersAreUnreadable`).
- A queued revert's pin does expire, without harm. Each attempt pins and plans from the current catalog (`RevertRunnerTest.queuedJobCompletesAfterItsPinHasExpired`).
- After a kill of the remote HBase, one standby's reload stalled for three minutes.
- Six rows of a fuzzer with cell TTLs were wrong after a re-baseline and a compaction, on 5da61ae9. A rerun [found a cause](bug-flush-drops-rewrite-during-compaction.md).
- Read only: each record of a namespace's settings has all its grants, so a burst of grants may reach the limit on unsealed definitions. Two delayed alters of one promoted table may conflict.
- Reviewers (models) object to two tests. The expected failure in `StatusMergerTest` had a fixed state, and is [replaced](bug-source-rollback-stalls-newer-tenant.md). `DroppedVersionsTest.versionsBeyondThePendingLimitStayUntilALaterCompaction` retried its comparison of the source and the restore, and is [replaced](bug-source-keeps-replaced-values.md).
- `tenant remove` on a paused, recreated namespace sent its predecessor's drop. This is [fixed](bug-removal-sends-predecessors-drop.md).
- A region that opened during a NameNode outage got a gap with the wrong cause, "open without the plugin". A reported sync point went back four times, by up to 2.9 s.
- After a link outage, the standby of a tenant that had created and dropped 100 tables was still 4 minutes behind, and gaining.
- Repeating `standby failback` after it has finished exits with 0 and prints the earlier report.
- Read only: a closing region can refuse the second part of a batch of over 20,000 mutations with a TTL, and the client's retry would repeat the first. A graceful stop may flush such regions one at a time.
- `ExpiryIT` timed out once at a load of 250, while it waited for expiry and compaction.
