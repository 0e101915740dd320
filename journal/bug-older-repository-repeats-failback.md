# An older repository copy repeated a finished failback

- **Found by:** an independent tester (a model).
- **Symptom:** A copy taken in `sending` was put back later. The source was fenced, and its live tables were replaced by the old full.
- **Cause:** The agent obeyed the catalog's phase, and neither site's state was compared with it.
- **Fix:** The source records each finished failback (`FinishedFailbacks`). The agent never fences or replaces for such a branch, and tells the server, which ends it. `CopyReconciler` also checks the frozen epoch before each phase ends.
- **Cost:** One marker per failback. A failback that finished under an earlier release has no marker; only the remote fence stops its repetition, and the source is then fenced until a command.
- **Test:** `SourceFencesTest`, `CopyReconcilerTest`.
- **The tester's script:** passes.
