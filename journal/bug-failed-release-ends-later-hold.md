# A release that timed out ended a later hold

- **Found by:** an independent tester (a model).
- **Symptom:** A release waited in a paused server's socket. It ended a hold that the other server acknowledged meanwhile, and two fulls expired.
- **Cause:** A request did not say which state it was issued against.
- **Fix:** Each hold or release commits a version, and a request does not undo a version that it has not seen. The commands read the version first. A request without one is dated by its arrival, or by the start of the server's pause; a delay of such a request in the network is not detected.
- **Cost:** One more read per command, and `Controls.holdVersion` in format 4. A request without a version can get a needless 409 within 3 s after a pause, or within the clock error between servers.
- **Test:** `ControlsTest.releaseThatWaitedAtAPausedServerDoesNotEndALaterHold` and `HoldsTest.delayedRequestDoesNotUndoTheOppositeRequestAtAnyClock`, which failed with the fix disabled; `PauseDetectorTest`.
- **The tester's script:** passes.
