# The revert of a family's drop brought back part of a large deleted row

- **Found by:** a developer (a model), by reading the code; shown in a unit test.
- **Symptom:** A row of over 64 MiB or 200,000 cells was deleted after the drop. The revert restored most or some of its dropped cells.
- **Cause:** [The rule for row deletes](bug-revert-of-family-drop-revives-deleted-rows.md) saw only the tombstones in the current slice of the row.
- **Fix:** If a family was dropped, each slice gets the later family deletes of the whole row.
- **Cost:** The later log of such a row is read twice.
- **Test:** `RevertDividedRowTest`.
