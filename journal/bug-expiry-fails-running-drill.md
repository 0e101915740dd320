# An expiry failed a running drill

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** If the drilled chain expired during the restore, the drill reported `drill_failed`.
- **Cause:** It planned its comparison again from the current catalog.
- **Fix:** A drill's job keeps its plan until the drill ends. The drill uses it if the chain's full has expired; its pin keeps the objects.
- **Cost:** None.
- **Test:** `DrillExpiryTest`.
- **The tester's script:** there is none.
