# A family with stripe compaction stalled the standby

- **Found by:** an independent tester (a model).
- **Symptom:** The applier waited for a major compaction that never ran.
- **Cause:** `StripeStoreEngine` ignores the request.
- **Fix:** A standby uses the default engine until its promotion.
- **Cost:** The promoted store has to rebuild its stripes.
- **Test:** `StaleTableIT.stripeEngineIsSuspendedUntilThePromotion`.
- **The tester's script:** passes.
