# An uncovered old version kept a revert from restoring its column

- **Found by:** a developer (a model), with the model test on a cluster.
- **Symptom:** The range's put had expired, and HBase showed a version from before `--from` again. The column kept that older value, as a conflict.
- **Cause:** Every visible version that the log did not explain counted as a later write.
- **Fix:** A version below those of `--from` is no later write. Nor is a cell that a raised limit logged again inside the range a write of the range. A column that was deleted after the range and then written again is no conflict either.
- **Cost:** None.
- **Test:** `RevertModelIT`, which failed without the fix.
