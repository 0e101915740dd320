# An expired later put kept the range's value visible

- **Found by:** a developer (a model); `RevertModelIT` had an exemption for it.
- **Symptom:** A put after the range had expired by its own TTL. The column was a `later_write` conflict, and the newest value that it kept was the range's.
- **Cause:** The planner counted every later put that was not deleted.
- **Fix:** An expired put is no conflict. A version that it had displaced, and that the source does not show, is not restored.
- **Cost:** None.
- **Test:** `ColumnPlannerTest.expiredLaterPutIsNoConflict`, and `RevertModelIT` without the exemption.
