# `standby failback` gave up after 10 s, whatever its timeout

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The only server was paused for 11 s. `standby failback --timeout 80s` exited with 1 after 10 s, and changed nothing.
- **Cause:** The request had a fixed timeout of its own. A server refuses requests for 3 s after a pause.
- **Fix:** The request and the wait share `--timeout`.
- **Cost:** Without `--timeout`, the command retries for five minutes while no server answers.
- **Test:** `FailbackTimeoutTest`.
