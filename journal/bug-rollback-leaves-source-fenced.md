# A failback left the fence of a forgotten promotion

- **Found by:** an independent tester (a model).
- **Symptom:** After a repository rollback across a promotion, the source stayed fenced after a successful failback.
- **Cause:** The promotion was recorded again under a later id, and only that id's fence was removed.
- **Fix:** A finished failback also ends the namespace's earlier fences.
- **Cost:** None.
- **Test:** `SourceFencesTest.failbackRemovesTheFenceOfAPromotionThatTheRepositoryLost`.
- **The tester's script:** passes.
