# Two clicks started two restores

- **Found by:** an independent tester (a model).
- **Symptom:** Two clicks, 250 ms apart, started two jobs. The second failed, and advised dropping the good table.
- **Cause:** The button was disabled only until the response.
- **Fix:** An accepted request clears the namespace, which the form requires.
- **Cost:** None.
- **Test:** `DashboardPageIT.secondClickAfterTheResponseStartsNoRestore`.
- **The tester's script:** none.
