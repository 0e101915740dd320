# An unreadable table keeps the gaps of its tenant's other tables open

- **Found by:** an independent tester (a model), in the simulation of fulls.
- **Symptom:** A baseline ended as `partial`. Then another table got a gap, for example from a restored snapshot, and stayed unrestorable until the first table's rows were readable.
- **Cause:** A tenant has one table full at a time, which holds every table with a gap and waited for unreadable rows.
- **Fix:** A table full passes unreadable rows if some other table with a gap is not known to be unreadable, or has been read by this full. It ends as `partial`, and neither the catalog nor an image ends the gap of its incomplete table. The next table full has only that table, and waits as before, so there is no loop of partial ones.
- **Cost:** Each such table full reads the readable rows of the unreadable table too. In format 6, a table full may have `incompleteTables`.
- **Still open:** No scheduled full starts beside the waiting table full, so the chain's log grows. One that started would wait for the same rows.
- **Tests:** `SubstitutedRowsTest.gapOfAReadableTableEndsAfterAPartialBaseline` and `partialTableFullLeavesTheUnreadableTableToTheNextOne`.
