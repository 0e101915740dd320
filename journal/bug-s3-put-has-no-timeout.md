# A stalled S3 PUT stopped a tenant's backups

- **Found by:** an independent tester (a model).
- **Symptom:** The endpoint stopped reading one large PUT and kept its connection open. The request was never repeated, and later segments waited behind it.
- **Cause:** A socket has no timeout for writes.
- **Fix:** `WriteTimeoutHttpClient` aborts an upload that makes no progress for 30 s, and the SDK retries it. The SDK now uses the Apache client, whose abort resets the connection; closing the JDK's TLS socket waits for the blocked write. The stall was tested without TLS only.
- **Cost:** The dependency `apache-client` replaces `url-connection-client`.
- **Test:** `S3FaultTest.uploadThatTheServerStopsReadingIsRetried`, with a timeout of 10 s.
- **The tester's script:** passes.
