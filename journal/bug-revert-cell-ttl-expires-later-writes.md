# Increments inherited a revert's shortened TTL

- **Found by:** an independent tester (a model).
- **Symptom:** Reverted counters expired seconds after an increment.
- **Cause:** HBase copies a cell's tags to its increment.
- **Fix:** The moved cell has a second tag with its former TTL. The plugin of either site gives that TTL to the result of an increment or append. Omitting the TTL would have extended the cell's life. **Still open:** raising the family's TTL after a revert does not extend the moved cells.
- **Cost:** 11 bytes for each moved cell with a TTL. It needs the new plugin.
- **Test:** `LaterChangeCases.checkChangesBeforeTheJob`.
- **The tester's script:** passes.
