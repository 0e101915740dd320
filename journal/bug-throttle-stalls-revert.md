# A tenant's throttle kept a revert from changing any row

- **Found by:** an independent tester (a model).
- **Symptom:** At 100 requests a second, every attempt to revert 1,000 rows ended with `RpcThrottlingException`.
- **Cause:** Each attempt sent the same batch of 1,000 rows.
- **Fix:** After a throttled batch, the next has a quarter of its rows. The limit doubles again after 30 batches.
- **Cost:** Each reduction takes one failed attempt. The job still uses the tenant's quota.
- **Test:** `RevertRunnerTest.batchesShrinkToTheTenantsThrottle`.
- **The tester's script:** passes.
