# A master's backlog outlasted the NameNode's pause, and stopped capture

- **Found by** the [release audit](audit-release.md), once, at a load average of about 450. It was not repeated.
- **Symptom.** The remote NameNode was paused for about 10 s, while eight restores and twelve tenants' switchovers ran. That site's recovery points then stood still for over 10 minutes, and `status` reported it.
- **Cause.** An overdue record marks the master as backlogged until its queue is empty, and meanwhile no hook waits. DDL then outpaced the overloaded NameNode: two heap histograms 20 s apart had 1,002 and 1,118 pending writes.
  Each RegionServer's record of an opening waits for the master's backlog, so no sample succeeds. By reading, 10,000 pending writes become a gap for every tenant of the site.
- **Open.** Hooks could wait whenever earlier writes complete, as they do [without a backlog](bug-ddl-burst-gives-gaps.md). That changes the latency of every DDL after an outage, and came too late to be tested for this release. Until then, stop the DDL.
- **Test.** `RecordWriterTest.hookWaitsForABacklogThatMakesProgress` is expected to fail.
