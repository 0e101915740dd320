# `standby failback` reported an earlier failback during a promotion

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** While a tenant's second promotion waited, the command exited with 0 and the first failback's result. The promotion then fenced the source.
- **Cause:** The route selected the newest branch, and a pending promotion has none.
- **Fix:** It refuses a tenant whose promotion has no branch yet, also if a full repository has not recorded it.
- **Cost:** None.
- **Test:** `StandbyProtectionTest.pendingPromotionRefusesAFailback`.
- **The tester's script:** passes.
