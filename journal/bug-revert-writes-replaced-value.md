# A revert wrote a value that had been replaced

- **Found by:** an independent tester (a model).
- **Symptom:** An expired value uncovered its predecessor, which the source had discarded.
- **Cause:** The image of `--from` was resolved at the current time.
- **Fix:** As in [the old TTL](bug-revert-uses-old-ttl.md).
- **Cost:** None.
- **Test:** `LaterChangeCases.checkChangesBeforeTheJob`.
- **The tester's script:** passes.
