# Audit of the core promises

**Commit tested:** b8c347d1 (0.4.0). An independent tester (a model) recorded clients' requests on real clusters, and checked restores and standbys against that record.
The machine's load average was 117 to 307 on 32 cores, so no result says anything about speed. Many processes ran with only the JVM's first compiler tier.

**No restore or standby had a wrong row.** Two bugs were found; neither lost data silently:

1. [Fixed](bug-crash-after-ttl-flush-gives-gap.md) since. After a flush drops a version below a put with a cell TTL, a RegionServer crash gives the table a false gap and a re-baseline (2 of 2, and in both runs below).
2. [Fixed](bug-oversized-entry-stalls-other-tenants.md) since. A WAL entry that exceeds half a capture shard can stall the other tenants of its RegionServer for minutes (intermittent: 1 of 4 with its script, and in run 1). It needs a `log.cap` below the documented sizing.

## Runs

| run | faults | requests | checked |
| --- | --- | --- | --- |
| 1: 26 min; 3 RegionServers, 3 DataNodes, 2 masters and 2 daemons at each site | 22 RegionServer kills, 10 of them during a WAL split; at each site, one NameNode kill, one loss of all DataNodes and one period of full disks; 5 daemon kills; 5 pauses; a one-way link outage; 28 HBase processes that then exited by themselves | 96,683 mixed mutations; 111,960 inserted rows; 8,791 writes of a cell TTL workload; 14 large requests (up to a 72 MB row, 200,000 cells, 4,000 rows); 47 bulk loads; 30 schema changes; 49 tables created and dropped; 222 moves, splits, merges, flushes, compactions and WAL rolls | 170 restores, including each of the 62 complete backups of the mixed workload; 541 standby scans |
| 2: 12 min; one RegionServer at each site | 2 RegionServer kills; 2 link outages, the second until a 200 MB cap evicted a tenant | 179,740 inserted rows; 5,166 writes of the cell TTL workload; 102 tables created and dropped | 29 restores; 48 standby scans |

Full disks were DataNodes with all space reserved, not `ENOSPC`. The mixed workload's checker skips tables during DDL that changes content (18 restored tables); it used no exemption for a differing row.
The other workloads have no exemptions. The cell TTL workload compares the idle source with both copies after all TTLs have expired, and omits the cases that are listed as known issues.

## Results

| promise | result | evidence |
| --- | --- | --- |
| P1, CUT-1, CUT-3, FUL-3, FUL-7, F1 | Held | 199 restores had no wrong row. No `chain_mismatch`. F1 only with fulls of seconds to minutes |
| P2, EXP-4 | Held | 14 expiries; 14 restores of remaining backups |
| P3, CAP-1, CAP-2, CAP-3, F2 | Held | Peak 131.5 MB of 200 MB in HDFS listings. Only the heavy tenant was evicted, with `cap_breach` at once and `rebaseline_complete` 37 s later. One breach; priorities not checked |
| P4, SBY-1, SBY-8 | Held | 589 scans had no wrong row. A reported sync point went back 4 times, by up to 2.9 s |
| P5, F3 | **Broken** in isolation (bug 2) | The worst recovery point was 474 s old, during faults. No run lasted the 60-minute target, and none had over 13 tenants |
| CUT-4 | Order held; **a crash causes a needless gap** (bug 1) | The source also kept every acknowledged inserted row after the kills during WAL splits |
| CUT-5 | **Broken** for cell TTLs (bug 1) | Held for other mutations, MOB, bulk loads and DDL. Quotas and grants not checked |
| CUT-6, CUT-11, PLG-5 | Held | 9 changes of `VERSIONS`; daemon kills and pauses; `SKIP_WAL` and `ASYNC_WAL` puts |
| FUL-1, FUL-2, FUL-11, SBY-6 | Held | Gaps were reported and re-baselined. A NameNode outage during region openings gave two tenants a gap, and full source disks gave one table a gap, as documented |
| FUL-5, FUL-6, EXP-6, CLI-5 | Held in part | 4 cancellations; 7 confirmed incrementals; 8 holds; 8 pauses; 13 re-baselines |
| LNK-5 | Held | Sending resumed after 3 outages; byte offsets not checked |
| RES-1, RES-2, RES-3, RES-8, RES-10 | Held in part | Content as for P1; three family attributes and the region count of 48 tables; `row_prefix` only |
| VER-1, VER-4, MON-2 | No false report | 15 deep verifications; 6 passed drills. No damage was injected |

## Not checked

CUT-2, CUT-7 to CUT-10; FUL-4, FUL-8 to FUL-10, FUL-12; EXP except 4 and 6; CAP-4 to CAP-7; LNK except 5; SBY-2 to SBY-5, SBY-7, SBY-9; RES-4 to RES-7, RES-9, RES-11 to RES-16;
VER except 1 and 4; MON except 2; CLI except 5; PLG except 5; all of PRO, REV, SED, SEC and INS.
Of the known bugs' faults: wrong clocks, rollbacks of spool or repository, master pauses, a missing plugin, S3 and NameNode failover.
