# Simulating replaced stores

Real use found silent loss and permanent stalls that the simulation could not: it never put back an old
spool or repository, and it did not read status. It now does both, and runs holds, restore jobs and
promotions. The status invariant failed on 162 of 400 seeds of the code that called a tenant healthy
while its standby had no copy.

| found | cause | fix |
| --- | --- | --- |
| A restorable window with a missing part | A server staged the part before the swap and committed it afterwards. | A commit checks that its new parts exist, which is one NameNode call each, and again after a pause. |
| A baseline that waited 2 min | The agent had answered the snapshot request, and the repository lost the answer. | A request that outlasts its answer by 15 s is answered again. |
| A baseline that never started | The drop of the namespace's earlier id was lost, and the running fulls of both ids reset each other's snapshots. | An id with a successor has no fulls. |
| A restore job that ran for good | It was retired across the swap, so it had a spec but no outcome. | A job that is neither active nor finished fails. |
| A restore without a write, and two namespaces under one id | With clocks 6 s apart, capture reused commit times that a snapshot or an in-memory watermark had passed. | An agent that sees a shard go back continues after every time that it has seen. |
| Two namespaces under one id, or a queue that never moved | The batch collector trusted its cached queue and removed a drop that the older queue had yet to seal. | It reads the queue before it removes a drop. |
| A commit log that stayed corrupt | A writer created a commit in an emptied store and died. | Readers supersede it. |

A wrong guess: the first runs lost writes when an old spool's WALs were all still there, and a check of
the spool's inode id was written. The plugin already reports every rollback by its counters; the model
lacked that. The check was dropped.

The checker allows three things only after a repository swap: a catalog that does not know of a drop, an
idle range at the end of the log that shrinks, and a failed restore job.

At first the simulated operator repeated a swap that left a commit log corrupt. That hid a defect, which
`log-trimming-after-rollback.md` describes.
