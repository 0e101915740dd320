# A request that waited at a paused server promoted a tenant after its failback

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The client had timed out, promoted at another server and failed back. The first server resumed, promoted the tenant and fenced the live source.
- **Cause:** Only holds and releases considered how long a request had waited in the socket.
- **Fix:** Each commit of a promotion or failback request first checks that no pause has delayed it by over 3 s, and otherwise answers 503.
- **Cost:** A client that still waits must repeat the request; the commands do. A delay in the network or in a proxy is not detected.
- **Test:** `PauseDetectorTest.onlyARequestThatAPauseHasDelayedIsRefused`.
- **The tester's script:** passed, in one run.
