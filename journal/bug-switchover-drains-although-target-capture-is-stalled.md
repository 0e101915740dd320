# A switchover stopped all writes for its timeout if the target's capture was stalled

- **Found by** an independent tester (a model).
- **Symptom.** With the source's kill switch set, `switchover --to source` drained the remote site at once, and no site took writes until the timeout.
- **Cause.** Any idle range of the target counted as proof that its capture works, but a stalled agent repeats its last one.
- **Fix.** The range must end at or after the request's time, which the request now stores.
- **Rejected.** A range that is at most a few seconds older than the log's end: two sites that seal every 12 s could miss each other for ever.
- **Cost.** The preparation waits for one more capture pass, and longer by as much as the target's clock is behind the server's. One field in format 6.
- **Not covered.** A capture that stalls after that range still stops writes until the timeout.
- **Test.** `SiteLogTest.repeatedRangeOfAStalledTargetStartsNoDrain`.
