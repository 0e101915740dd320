# `failback --timeout` did not apply to its switchover

- **Found by:** an independent tester (a model).
- **Symptom:** With `--timeout 20s`, the switchover was pending for 5 minutes.
- **Cause:** The command passed the default.
- **Fix:** It passes the time that the rejoin has left.
- **Cost:** None.
- **Test:** `FailbackTimeoutTest.switchoverGetsTheRestOfTheTimeout`.
