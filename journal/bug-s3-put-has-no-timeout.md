# A stalled S3 PUT stops a tenant's backups

**Open.** Found by an independent tester (a model). The endpoint stopped reading one large PUT and kept its connection open. The request was never repeated, and later segments waited behind it.

**Cause.** `UrlConnectionHttpClient` has only connect and read timeouts, and `S3ObjectStore` sets no limit on an attempt.

**Test.** `S3FaultTest.uploadThatTheServerStopsReadingIsRetried` is expected to fail. It waits for 40 s.
