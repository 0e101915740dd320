# Under NEW_VERSION_BEHAVIOR, one request was applied twice

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** After a put and a version delete in one request, restores and the standby had two extra rows and lacked one.
- **Cause.** The column reset lists the versions after the request, and the resolver applied the request's puts and tombstones to them again.
- **Fix.** `CommitOrderResolver.acceptAtReset` takes the reset's list as the result of its WAL entry. That also corrects restores from log that is already stored.
- **Cost.** None.
- **Test.** `OrderedRequestsTest`, which compares random requests with a real region. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
