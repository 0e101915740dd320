# A deleted version hid the drop of a version that a cell's TTL uncovers

- **Found by:** an independent tester (a model).
- **Symptom:** With `VERSIONS=1`, a column had three versions, of which the newest was deleted and the middle one expired first. After that expiry the source's column was empty, and a restore and the standby had the oldest version.
- **Cause:** There were two. A compaction that ran while the tombstone was in the MemStore counted the deleted put, and so dropped the oldest version without a reset. If the tombstone was in an earlier file, a flush raised its limit by the masked puts, beyond the number of expiry times that `OutlivingVersions` keeps.
- **Fix:** A version delete also rewrites the versions that it makes [outliving](bug-restore-uncovers-dropped-version.md). For a limit above its capacity, `OutlivingVersions` presumes that the discarded expiry times are early.
- **Cost:** Those rewrites, and some unneeded resets in columns with masked puts.
- **Test:** `DroppedVersionsTest.versionThatADeleteMakesOutlivingSurvivesACompactionWithoutThatDelete` and `dropIsLoggedBelowAPutThatAnEarlierFileMasks`, which fail without the fix.
