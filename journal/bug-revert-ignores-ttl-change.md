# A revert kept a cell TTL that the range had set

- **Found by:** an independent tester (a model).
- **Symptom:** The job changed nothing, and the cells expired.
- **Cause:** Only values were compared.
- **Fix:** Versions are compared by value and expiry time.
- **Cost:** In a family with a TTL, a put of the same value is now undone too.
- **Test:** `LaterChangeCases.checkChangesBeforeTheJob`.
- **The tester's script:** passes.
