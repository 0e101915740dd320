# `healthy` allowed a sync point of twice the lag limit

- **Found by** an independent tester (a model).
- **Symptom.** A tenant was `healthy` with a sync point older than the lag limit.
- **Cause.** The standby's lag was measured from the received log, which has the same limit.
- **Fix.** The sync point's own age must be within the limit.
- **Cost.** Such tenants are now `catching_up`.
- **Test.** `StatusMergerTest.syncPointBeyondTheLagLimitIsNotHealthy`.
