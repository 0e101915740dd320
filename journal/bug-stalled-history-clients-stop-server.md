# Unread responses filled a server's heap

- **Found by** an independent tester (a model), on a cluster, with a tenant's token.
- **Symptom.** 26 histories that a client did not read ended a server with `OutOfMemoryError`.
- **Cause.** A response had no timeout, and nothing limited the bytes of those being sent.
- **Fix.** Responses from 256 KiB share 64 MiB, and have 30 s to be read. Beyond that limit a request gets status 503.
- **Cost.** A client that keeps opening such connections makes other large responses fail, and a link below 4 Mbps cannot carry a response of 15 MB.
- **Test.** `ApiServerTest.unreadResponsesHaveALimitAndATimeout`.
