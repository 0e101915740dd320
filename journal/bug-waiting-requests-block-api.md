# Waiting requests for incrementals block the API

**Open.** Found by an independent tester (a model). With the link down, 140 requests for incrementals made a server stop answering, and `standby promote` failed.

**Cause.** `ApiServer` has one pool of 128 threads. `BackupRoutes.waitForLog` occupies one for its whole timeout, even after the client has disconnected.

**Test.** `WaitingRequestsTest.otherRequestsAreAnswered` is expected to fail.
