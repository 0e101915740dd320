# Audit of shared sealing, scrubs and late commits

## Method

The auditor wrote none of the code between 2d54825c and 9dd1cd3d, and read its changes to production code, existing tests and the campaign's checks.
The recorder and the cluster are those of the [audit of format 3](audit-format-3.md), with these additions:

- 38 tenants write throughout, so that servers group their standby steps.
- `log.job-threshold` is 64 KiB. Each agent and server is killed in turn, and each agent is paused beyond the session timeout of 6 s.
- A DataNode is paused for 25 s.
- One bit is flipped in a full of two tenants. One of them has changed all its rows since, so no copy exists.
- Restore ranges and compacted segments are small, so that restores have many ranges and the log has large periods.

The host has 32 cores, and a load average of 25 to 220.

| commit | result |
| --- | --- |
| f29877e6 | Complete in 753 s: 426,926 acknowledged writes, 43 faults, 104 restores and 2,238 standby scans compared. No wrong row. Three checks failed through an error of the script, which awaited a repair without starting the full that it needs. |
| 9dd1cd3d with the fix 3599d19a | Stopped for lack of time after 1,082 s and 70 restores, without a finding. It did not reach the older repository, the emptied spool, the final comparison or the promotion. |

Listings during the first run showed 215 sealing messages, 640 groups of standby steps and all three kinds of WAL length. Owners repeated two tasks of an unavailable worker in the sealing phase.

## Result

The counts are from the first run.

| promise | case | checks | result |
| --- | --- | --- | --- |
| P1 | random times and complete backups after every fault | 151 | held |
| P2 | parents complete first; 20 backups expire under a full that shares their chunks | 76 | held |
| P3 | a tenant passes its cap in an outage; retained bytes are those that `status` reports | 359 | held |
| P4 | standbys are scanned during every fault; 26 further scans failed in the phase that kills RegionServers | 2,304 | held |
| P5 | the worst sampled age was 35 s, against a target of 2 min | 3,605 | held |
| F1, F3 | incrementals end inside a slow full, with moves, a split and a server kill | 5 | held |
| F2 | only the tenant over its own cap loses log | 1 | held |
| shared sealing | every tenant that was checked catches up, and no loss is reported | 13 | held |
| net changes | the present is exact before the backfill, and pending times after it | 31 | held |
| stores | an old and an empty spool and repository each heal in 18 to 29 s | 40 | held |
| status, events | `healthy` is inside the target; kills report no loss | 5,761 | held |
| revert, seed, source limits, suspect cuts | as in the previous audit | 27 | held |
| promotion, failback | all tenants with the source dead; one tenant back | 44 | held |
| scrub | both damaged packs are reported; the one with a copy is repaired and restores exactly; the other's backups fail and are refused | | held in the second run |

Not exercised: daemons of an older release, S3, a breach of `log.cap` itself, a WAL that HBase never splits, and anything at scale.
Nothing shows which server compacted a period.

## Findings

Reading found both defects. Each has a test that failed before 3599d19a.

| finding | state |
| --- | --- |
| After the repair of a pack on HDFS, the check read the damaged bytes from a cached stream. The backups stayed failed until the next full or restart. | Fixed |
| The scrubber did not repair damage that recurred before its next step. | Fixed |
| The manual omitted the plugin's waits in flushes, rolls and region openings, and that a scrub stops at an HDFS block without a readable replica. | Corrected |
| The manual did not say that objects deleted from an older copy can stay unreported for hours, or until a scrub, if the deleting server dies. | Corrected; the delay remains |

Two losses of a commit log's own files look like a rollback. Neither was reproduced or changed.

- If both commits beside a checkpoint are lost, and fewer than two follow it, the intact checkpoint is ignored. The catalog is then empty, and its fulls become orphans.
- If the second newest commit is lost, and no process repairs the log in 30 s, the newest is discarded too. Lost log is reported, but a lost hold is not.

## Checks that changed

| check | verdict |
| --- | --- |
| The simulation's causes of `corruption` and `repository_loss` | Stricter. It still accepts `repository_loss` after a swap of the spool alone, for the first log of a namespace that was created again. That gap is real, and its cause is wrong. |
| A missing standby copy needs a drop before the swap. | Stricter |
| A disproved chain also withdraws its full. | An intended change, with exact assertions |
| Simulated workers continue at once; a missing staging table refuses a simulated restore. | The fakes follow production, and no limit changed. |
| The campaign's `rebaseline` must name the time of a spool reset. | Stricter on the cause. The event itself may now come at any later time. |
| The campaign does not count a restore attempt that its own quota refused. | Allows more attempts, but no wrong row |
| `ManyTenantsIT` has 40 tenants on up to four cores. | Weaker on those hosts; others keep 400. |
| `ServerSessionTest` allows 65 connections instead of 33. | Follows the doubled minimum |
| `OperatorIT` waits for `needs_rebaseline` after the agent's kill. | Weaker: another state may appear first. |
| The test that the standby's coprocessors link | Removed. An unlinked standby takes no write, so every cluster test of the standby covers it. |
| Ten rollback tests of the commit log | Moved with all their assertions |

## Repetition on dee0a94d

The whole script ran in 629 s, with 358,831 acknowledged writes, 41 faults and 107 compared restores. Every promise held, the scrub's checks included.
Another run of that commit, on eight cores, was stopped before its last phases and has no verdict.
