# A hold did not stop a running failback

- **Found by:** a developer (a model), by reading.
- **Symptom:** A failback went on to replace a held tenant's source tables.
- **Cause:** Only the request checked the hold.
- **Fix:** The commits that end `requested` and `sending` check it too, and record it as the error.
- **Cost:** A hold after `requested` leaves both sites read-only until a release or a promotion.
- **Test:** `CopyReconcilerTest.holdStopsAFailbackBeforeItReplacesTheSourcesTables`. It failed with the fix disabled.
- **The tester's script:** none.
