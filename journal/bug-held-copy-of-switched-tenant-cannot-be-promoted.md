# The held copy of a dropped namespace could not be promoted after a switchover

- **Found by:** an independent tester (a model).
- **Symptom:** `promote --keep-copy` waited until its timeout.
- **Cause:** The job that starts the term skipped dropped tenants, and a dropped log could not continue.
- **Fix:** The promotion's gap continues that log. The copy gets the namespace's settings of its sync point.
- **Cost:** None.
- **Test:** `ForcedPromotionTest.heldCopyOfADroppedNamespaceContinuesItsTenant`.
