# Suspicions about the servers

| suspicion | attempt | result |
| --- | --- | --- |
| A region procedure that HBase never finishes | A held region lock of a standby table on a dev cluster, and an alter at the source | That standby waits, and `status` reported it as `stalled` after 150 s. Its backups continue, and it was current 4 s after the release. Several such tenants [stalled the others](bug-stuck-procedures-stall-other-standbys.md); fixed. A stuck region at the source and in a restore were not tried. |
| An HDFS block without a readable replica | A store that fails one object's reads; deleted block files on a dev cluster | [The full stayed complete](bug-lost-hdfs-block-keeps-full-complete.md); fixed in the scrub. On the cluster, `verify` exits with 1 and names the object. The scrub's hour was not run there. |
| Agents that pick different arbiters | Two arbiters in simulated time | [Twice the budget](bug-two-arbiters-exceed-bandwidth.md); open |
| The proof of net changes while the link is idle | The backfill arrives inside a running proof, in `NetSegmentsTest` | Not reproduced. The range is restorable at once, and the proof's late result changes nothing. So the [slow catch-up](catch-up-36-hours.md) also waited for its backfill, and its half idle link stays unexplained. |
| Large promoted tenants that occupy all of `BranchService`'s threads | | [Reproduced earlier](bug-large-promoted-fulls-block-others.md) |

## A benchmark run that did not end

One of three runs of `tools/cost-benchmark` on c3f0b03a did not end in 260 s, used half the usual CPU time, and left no output. **Its cause is unknown.**

Three more runs on an idle machine took 197 to 209 s, and three of e534715b between them 199 to 222 s. No copy had a wrong row.
A reading of the changes between both commits found one wait without a limit, [for a restore to the source](bug-blocked-source-restore-stalls-standbys.md), which that benchmark does not run.
Its cells are too small for the heap budgets of restores and fulls. `SlowReads` never waits, and only promoted tenants use `LocalFullWriter`'s permits.

## Checks that earlier failures had relaxed

| check | now |
| --- | --- |
| `ServerSessionTest` allowed 65 connections instead of 33. | The minimum at 800 Mbps was doubled on purpose. The test also requires 33 at 160 Mbps, whose minimum is the former one. Both limits are exact. |
| `events` waits 40 s for the second site, instead of 12 s. | Kept. It is a timeout of the product, after which the list is incomplete. No assertion of `CapIT` changed. |
| `OrderedSync` excuses writes inside a predecessor's gap. | Kept. None of 5,000 swap seeds on d7d69324 needed it, but seed 97 on 0b5af2d6 did. An emptied spool had lost the successor's first writes, which precede its id and lie in the reported gap. |
| `BoundedRetention` accepts `repository_loss` for a recreated namespace's first log after an older spool. | Removed. Eleven of the 5,000 seeds needed it, for [a bug](bug-older-spool-reported-as-repository-loss.md) that is fixed. |

Those seeds had four other failures. Seeds 1810 and 4390 gave a lost backfill a cause that the check refuses.
In seed 2403, `status` showed a tenant as `healthy` whose drop the repository had and the source's queue lacked; [fixed](bug-dropped-tenant-shown-healthy.md).
In seed 2880, a standby was still being reloaded at the deadline for recovery. That seed passes on later code, whose order of storage calls differs, so it was not traced.
