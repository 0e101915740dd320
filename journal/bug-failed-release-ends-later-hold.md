# A release that timed out ends a later hold

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** A release waited in a paused server's socket. It ended a hold that the other server acknowledged meanwhile, and two fulls expired.
- **Cause.** A release does not say which hold request it ends, and a server cannot tell how long a request has waited.
- **Open.** No fix was tried. A release must carry a version of the hold, which each hold request changes; that changes the API for its clients. After a release that timed out, check `tallow status` once every server answers again.
- **Test.** `ControlsTest.releaseThatWaitedAtAPausedServerDoesNotEndALaterHold`. It is marked as expected to fail.
