# Under a backlog, the same tables never got a snapshot

- **Finder.** An independent tester (a model).
- **Symptom.** With 20 tenants and an interval of 8 s, ten tables got ten snapshots each, and six got none.
- **Cause.** Each pass began with the same tenants and ended at its deadline.
- **Fix.** `SnapshotKeeper` orders the tables by their last snapshot or attempt. The age of the snapshot alone would put first, in every pass, the tables whose snapshots fail or exceed the cap.
- **Cost.** One sort in each pass.
- **Tests.** `SnapshotSelectionTest.eachTableGetsASnapshotIfTheyExceedTheInterval` and `eachTableGetsAnAttemptIfAllSnapshotsFail`.
