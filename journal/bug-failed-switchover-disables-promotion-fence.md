# One failed switchover left every later promotion without a fence

- **Found by:** an independent tester (a model).
- **Symptom:** The source lacked the standby coprocessors, so a switchover failed. A later promotion was forced, and both sites accepted writes although the agents were healthy.
- **Cause:** A tenant with a record was fenced only through its role, which needs the source's master and those coprocessors. The agents' fence and drain served only first promotions. Those in turn had no route but the agents.
- **Fix:** `RequiredFence` decides for both kinds of tenant which site needs a fence. A forced promotion starts the same `Drain`, at either site; the embedded agents run it at the remote one. Servers also write the fence into a site's HDFS themselves (`DirectFences`), which covers a source whose agents are down and a site whose HBase is about to restart. The fence of a tenant with a record ends once the site has its role or is primary again.
- **Rejected:** only refusing the switchover before it stores a record. Tenants that already have one, and sources whose HBase ports the servers cannot reach, would stay unfenced. Also rejected: removing a fence whenever the catalog does not need it. After a rollback of the repository that makes a deposed site writable, so only numbers up to `lastFence` are removed.
- **Remains:** a site that neither route reaches accepts writes, and the command says so. Only a lease could prevent that, and it would stop the source whenever the remote site is lost. A source that never gets its role also refuses to drop the tenant's tables.
- **Cost:** A forced promotion can wait 30 s for the switchover and then 30 s for the drain. Format 6 has `fencing`. Each server lists the fences of the remote site every second once a tenant has had one.
- **Test:** `ForcedPromotionTest.sourceThatOnlyItsAgentsReachIsFencedAndDrained`, and the tests of that class for the end of a fence. `DirectFencesTest` covers the servers' fence at either site, on a local file system.
