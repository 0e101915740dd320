# An expired later put kept the range's value visible

- **Found by:** a developer (a model); `RevertModelIT` had an exemption for it.
- **Symptom:** A put after the range had expired by its own TTL. The column was a `later_write` conflict, and the newest value that it kept was the range's.
- **Cause:** The planner counted every later put that was not deleted.
- **Fix:** An expired put is no conflict. A version that it had displaced, and that the source does not show, is not restored.
- **Cost:** None.
- **Test:** `ColumnPlannerTest.expiredLaterPutIsNoConflict`, and `RevertModelIT` without the exemption.
- **Follow-up:** With the first fix, one of the 12 seeds from 101 showed that a repeated revert deleted a restored version once enough later puts had displaced it. The planner now recognizes that version by its content.
