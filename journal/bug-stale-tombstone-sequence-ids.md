# A differential full kept the sequence ids of a table's former regions

- **Found by:** an independent tester (a model).
- **Symptom:** After a failback and a major compaction, backups and the standby lacked rows that were imported again.
- **Cause:** Digests omit sequence ids, so the server stored its candidate's tombstones with their old, high ids, which no later purge reached.
- **Fix:** A comparison carries a second digest of the stored ids (`CellPositions`). If only it differs, the agent sends the ids.
- **Cost:** About 25 bytes per request, and a few per tombstone of a differing chunk, which is stored again. It needs new agents.
- **Test:** `RebuiltTableTest`.
- **The tester's script:** passes.
