# Tests of the code after release 0.3.0

Independent testers (models) ran these on 12e364af, on one machine at a load of 75 to 410 on 32 cores, so no timing is a measurement. Their finds are in [Bugs](bugs.md).

## Runs

| run | requests and faults | checked | result |
| --- | --- | --- | --- |
| 400 tenants for 21 minutes | 603,360 writes, 1,004 fulls, 7,990 incrementals; two link outages, one past the cap; kills of two masters, an agent, a RegionServer and a server | 285 restores, 479 standbys, 1,248 samples of the cap; 65 planted wrong cuts were detected | No wrong row. The tester relaxed the intervals and the target after 4 minutes. |
| History checker, 4 tenants | 210,000 requests, 65 bulk loads, 19 schema changes, 60 faults | 155 restores, 504 standby scans | No violation |
| The same with in-memory and date-tiered compaction, multiwal and WAL compression | 36,000 requests, no fault | 28 restores, 119 standby scans | [Wrong rows](bug-memstore-compaction-equal-keys.md) |
| Upgrades under load, with a backlog, a hold, a pause, a promoted tenant and mixed daemons | twice from ec867721, once from 6d87944 | 10 or 11 cuts each | No wrong row |
| Promotions and failbacks | 15 of each, 4 with backfill pending; 8 more failbacks under 11 kills at the source | both sites' rows | No wrong row |
| Clients | S3 paging, faults and outages; a failing webhook receiver; tokens; key rotation; 16 sets of table attributes; the dashboard in Chromium | | Five finds |

A fourth tester tried the later fixes of holds, tenant ids, source rollbacks, late reopenings, dropped tenants, master keys and reverts on 8ee3b73c, mostly once each.
They held, apart from three finds, none of them a wrong restore. A reviewer (a model) read every changed check up to b8d0e746, and named six that were weaker. All six are restored.
A second reviewer read the later changes. Its one remaining objection: that test's concurrent writer now makes 400 writes, and nothing asserts that they overlap the job.
It also noted that `PluginLinkage` does not check the private fields that the plugin reaches by reflection.

## By promise

| promise | result |
| --- | --- |
| P1 | Broken by [in-memory compaction](bug-memstore-compaction-equal-keys.md), by [DDL before a namespace's drop](bug-dropped-namespace-cuts-ignore-ddl.md) and by [ZSTD dictionaries](bug-zstd-dictionary-blocks-restores.md). Otherwise held. |
| P2 | Held, in only 6 expiries and 4 restores after one. |
| P3 | Held. The peak was 275 of 400 MB. Exactly the 153 tenants with a gap had `cap_breach`, within a minute, and all were re-baselined. |
| P4 | Broken by in-memory compaction. Otherwise held. |
| P5 | Not established, because [status failed](bug-status-fails-with-queued-baselines.md) in most samples. All 400 tenants were healthy 6.5 minutes after the last outage. |

`data/upgrade-script.tar.xz` has the script of the upgrades.

Not checked: storage swaps, damage, clocks, kills of a NameNode, of ZooKeeper or of a whole site, missing plugins, grants, HTTPS, an upgrade during a failback, and a promotion with lost backfill.

## Leads, each seen once or only read

- A MOB reference without its file, which the source cannot read either, restarts a table full without end.
- Sync points went back by up to 1.8 s. A drill before the baseline leaves a `drill_failed` problem.
