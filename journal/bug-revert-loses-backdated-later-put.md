# A revert lost a later put with an older timestamp

- **Found by:** a developer (a model), with the model test on a cluster.
- **Symptom:** Under `NEW_VERSION_BEHAVIOR`, a put after the range whose timestamp lay below the range's put was replaced by the value of `--from`, without a conflict.
- **Cause:** Such a put is logged with a column reset, and every put at a reset counted as a repetition of a stored version.
- **Fix:** A put at a reset is a repetition only if the column's history has it. Later puts also displace earlier versions there, and a later put that a tombstone of the range hides is a conflict.
- **Cost:** None.
- **Test:** `RevertModelIT`, which failed without the fix.
