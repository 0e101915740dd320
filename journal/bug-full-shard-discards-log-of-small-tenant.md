# A full capture shard discarded the log of a small tenant that had not filled it

- **Found by** an independent tester (a model), on a cluster, first after a RegionServer's crash had prolonged a `createTable` during a catch-up.
- **Symptom.** A tenant with a few kB, whose DDL lasted over 60 s, got a `cap_breach` at 2% of `log.cap` when another tenant filled the shard. That freed nothing.
- **Cause.** Once a pass lacked space, the collector abandoned the largest tenant that was stalled, however little all stalled tenants held.
- **Fix.** They must hold an eighth of the shard, or more than the other tenants. If the others cannot be sealed either, they stall within the timeout, and the largest is abandoned as before.
- **Cost.** A shard that only a small tenant's abandonment would unblock waits up to one more `capture.stall-timeout`.
- **Test.** `BatchCollectorTest.fullShardAbandonsTheTenantThatFillsIt…`.
