# An agent restart after the seal stalled a failback

- **Found by:** an independent tester (a model).
- **Symptom:** Every retry of `sending` failed with "already sealed", with both sites read-only.
- **Cause:** The retry loaded every range again, into disabled staging tables.
- **Fix:** Sealing begins after the last load, so a retry that finds a disabled staging table goes on with the seal.
- **Cost:** None.
- **Test:** `SourceReplacerIT.sendingCanBeRepeatedAfterTheSeal`.
- **The tester's script:** passes.
