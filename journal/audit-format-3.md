# Audit of format 3

## Method

The auditor wrote none of the code under audit. The recorder shares no code with the project: it uses the
stock HBase client without retries, predicts each row's states from its requests, and drives the unpacked
archives by documented commands. A copy must hold every write acknowledged before its cut and none begun
after it, with no clock tolerance. As a control, the checker rejects a cut that is shifted by 2 s either way.

The dev cluster has two agents, two servers, and two RegionServers and three DataNodes at each site. Five
tenants write throughout: versions and deletes, a queue, counters and new rows. The largest has 20 MB. The
host has 32 cores and was shared.

| commit | acknowledged writes | faults | restores compared | standby scans | seconds | findings |
| --- | --- | --- | --- | --- | --- | --- |
| a97fe646 | | | | | stopped early | 1 |
| 8a804641 | 198,187 | 34 | 68 | 489 | 444 | 0 |
| 5ea5e543 | 197,674 | 34 | 72 | 488 | 478 | 0 |
| 30d6462a | 207,792 | 34 | 70 | 534 | 785 | 0 |

The run on 30d6462a repeats the same script on a separate machine. Five fixes followed it: the lease of an
abandoned WAL, the check of a full's objects, the choice of a process for API calls, the plugin's lock
timeout, and the standby's check after a master restart.

## Result on 5ea5e543

Every promise held.

| promise | case | checks |
| --- | --- | --- |
| P1 | random times and complete backups after kills and pauses of agents and servers, and kills of RegionServers and a DataNode | 76 |
| P2 | parents complete first; 13 backups expire under a full that shares their chunks | 33 |
| P3 | a tenant passes its 3 MB cap in an outage; retained bytes are those that `status` reports | 251 |
| P4 | standbys are scanned during every fault and re-baseline; 16 further scans failed on an unavailable table or region | 512 |
| P5 | the worst sampled age was 16 s, with a sample about every 4 s | 249 |
| F1, F3 | incrementals end inside a slow full, with moves, a split and a server kill; an offline region delays no other tenant | 5 |
| F2 | only the tenant over its own cap loses log | 1 |
| net changes | the present is exact before the backfill, also after version deletes uncover superseded puts; pending times are refused, and exact later, across kills | 31 |
| stores | an old and an empty spool and repository each heal in 13 to 19 s, with their losses reported | 32 |
| status, events | `healthy` is inside the target; kills report no loss; an outage and a missing site fail their commands | 568 |
| revert | a range with later writes, its repetition, a revert of both, and a truncation | 5 |
| seed | an 8 MB baseline with 200 kB of later writes costs 206 kB on the link | 6 |
| source limits | a cell of 11 MiB, timestamp `Long.MAX_VALUE`, a table quota below usage, a restore into another tenant | 8 |
| suspect cuts | a planted store file withdraws the chain and repairs the standby | 8 |
| promotion, failback | all tenants with the source dead; one tenant back | 9 |

Not exercised: other WAL codecs and coprocessors, HBase 2.6.0, server groups, S3, silent host loss, a
breach of `log.cap` itself, long holds, the dashboard, and anything at scale.

## Findings

| finding | state |
| --- | --- |
| One idle tenant was still stalled a minute after the repository was emptied. | Not seen in the two runs after bddd9745, which addresses that case. |
| The history checker took a partly rejected `RowMutations` for a failed one. | Fixed; see [the checker](oracle-history-checker.md). |
| In 1 of 250 simulated swaps (seed 173), a swap of the spool alone is reported as `repository_loss`. | Fixed later; see [late writes](storage-late-writes.md). |

Reading found no wrong result in shipping from memory, watermarks, the choice of superseded puts, chunk
sharing and collection, the healing of commit logs, the withdrawal of cuts or the planning of reverts.

## Checks that changed since 6d87944

| check | verdict |
| --- | --- |
| The campaign accepts `rebaseline` near a spool swap. | Was weaker, since any cause passed. The event must now name an older spool. |
| The simulation let a healthy tenant's sync point miss its target. | Was weaker than the manual. The allowance is removed. |
| An agent that is paused across a swap may restore or refuse a time. | As strict as P1: the restore must have that time's row count, and the loss event is still required. |
| A staging table counts as the copy during its swap. | Sound: the tenant must not be healthy, and the real swap drops and clones, so a reader gets an error and no partial table. |
| The final status may be `catching_up`. | Weaker for the label alone. The backup must be healthy, and P5's invariant bounds the standby's lag and forbids pending backfill. |
| After a repository swap: a failed restore job, an unknown drop, a shorter idle range, a catalog that is corrupt until the recovery time | None accepts a wrong restore. The one for drops is too wide: it accepts any missing standby copy. |
| Either swap justifies `corruption` and `repository_loss`. | Too wide: it hides the open finding. |
| A queued tenant is `catching_up`; a hold permits promotion; a stale table keeps its sync point; `check` passes once the plugin rewrites its records. | Intended changes of behaviour, with exact assertions. |
| Tests of format gates, the poll limiter and the refusal of long table names | Removed with their code. |
| The scripted standby may take 1,000 steps instead of 100. | It only bounds a loop. |
