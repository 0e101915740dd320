# A switchover never ended if its namespace was dropped

- **Found by:** an independent tester (a model).
- **Symptom:** It stayed `preparing` beyond its timeout.
- **Cause:** The job that enforces the timeout skipped dropped tenants.
- **Fix:** It runs while a request is pending, and a drop ends the request.
- **Cost:** None.
- **Test:** `ForcedPromotionTest.switchoverOfADroppedTenantIsCancelled`.
