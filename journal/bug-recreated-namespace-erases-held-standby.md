# Recreating a namespace deleted its held standby

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Seconds after the namespace was created again, the held standby's table was gone.
- **Cause.** All ids of a name share one standby namespace, and the new id's baseline ignored the earlier id's hold.
- **Fix.** `Predecessors` makes the new id's standby wait, with an error that names the hold, and refuses its promotion.
- **Cost.** The new tenant has backups but no standby until the release.
- **Test.** `StandbyProtectionTest.recreatedNamespaceWaitsForTheReleaseOfAHeldCopy`. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
