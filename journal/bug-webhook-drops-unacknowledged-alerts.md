# An unacknowledged alert was forgotten

- **Found by:** an independent tester (a model).
- **Symptom:** An outage that ended while the receiver failed was never sent. After an unacknowledged `resolved`, the next outage did not fire.
- **Cause:** Nothing was stored before a post.
- **Fix:** Each change of a condition is committed to a queue first, and leaves it when acknowledged. The queue keeps three changes of each condition.
- **Cost:** One more commit for each alert.
- **Test:** `AlertNotifierTest.outageThatEndsWhileTheReceiverFailsIsStillDelivered`.
- **The tester's script:** passes.
