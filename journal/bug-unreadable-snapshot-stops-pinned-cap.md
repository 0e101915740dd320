# One unreadable snapshot stopped the pinned cap for all

- **Found by:** a developer (a model), by reading.
- **Symptom:** While one snapshot could not be measured, no other one was deleted at `full.pinned-cap`.
- **Cause:** `SnapshotCollector.enforcePinnedCap` ended at the first exception.
- **Fix:** It enforces the cap on the others, and then throws.
- **Cost:** None. The unreadable snapshot's files are not counted.
- **Test:** `SnapshotRenewalTest.unreadableSnapshotDoesNotExemptTheOthersFromThePinnedCap`.
- **The tester's script:** none.
