# A master's backlog outlasted the NameNode's pause, and stopped capture

- **Found by** the [release audit](audit-release.md), once, at a load average of about 450. An independent tester (a model) repeated it with twelve clients that changed namespace properties through a pause of 14 s (`ddl-after-namenode-pause-stops-capture`).
- **Symptom.** The remote NameNode was paused for about 10 s, while eight restores and twelve tenants' switchovers ran. That site's recovery points then stood still for over 10 minutes, and `status` reported it.
- **Cause.** An overdue record marks the master as backlogged until its queue is empty, and meanwhile no hook waits. DDL then outpaced the overloaded NameNode: two heap histograms 20 s apart had 1,002 and 1,118 pending writes.
  Each RegionServer's record of an opening waits for the master's backlog, so no sample succeeds. By reading, 10,000 pending writes become a gap for every tenant of the site.
- **Fix.** Hooks skip their wait only until a write completes again, so DDL is slowed to the writer's rate, as it is [without a backlog](bug-ddl-burst-gives-gaps.md). The backlog ends with its last overdue write, not with an empty queue, which waiting hooks never allow.
  A sample also passes the writes whose hooks still wait: those operations are not acknowledged, so it equals a sample that arrived before them.
  In the tester's case the recovery point was 0.8 s old four seconds after the pause.
- **Cost.** After a long outage of the spool, each DDL waits up to 50 s while the backlog is written.
- **Tests.** `RecordWriterTest.hookWaitsForABacklogThatMakesProgress` and `WriteBacklogTest`.
