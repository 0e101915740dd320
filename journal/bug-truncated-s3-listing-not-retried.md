# A truncated S3 listing was not retried

- **Found by** an independent tester (a model).
- **Symptom.** One closed connection gave an API call status 503.
- **Cause.** The SDK retries neither a parse error nor a failed read of an XML body.
- **Fix.** The store reads the body before the SDK parses it, and both failures are retried.
- **Cost.** One page of a listing is buffered.
- **Test.** `S3FaultTest.truncatedListingIsRetried`.
