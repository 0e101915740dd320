# A row key of 32,767 bytes stalled the standby

- **Found by:** an independent tester (a model).
- **Symptom:** The tenant stayed `stalled`, and its promotion timed out.
- **Cause:** HBase's client locates an uncached region by a key that holds the table's name and the whole row, and that key must itself be a valid row.
- **Fix:** `CellClient` locates regions, and starts scans, by the longest prefix that fits. No region boundary is that long.
- **Cost:** None for shorter rows. Reverts use another client, which was not changed.
- **Test:** `StandbyRowCases.rowKeyOfTheMaximumLengthIsWrittenAndRepaired`.
- **The tester's script:** passes (one run).
