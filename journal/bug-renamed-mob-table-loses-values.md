# The MOB cleaner removed the links of a renamed table

- **Found by:** an independent tester (a model).
- **Symptom:** A MOB table was renamed by a snapshot and a clone. After the cleaner's next pass, its values were deleted, and scans failed.
- **Cause:** `MobFileCleaner` resolved a link only if `HFileLink.isHFileLink` recognized it. That pattern excludes the names of MOB files, so the cleaner found no reference to any link, and archived it. Nothing then protected the link's target.
- **Fix:** The cleaner takes the part of a name after its last `-`, which also resolves a link to a link. The other callers of `isHFileLink` see no MOB file.
- **Cost:** None.
- **Test:** `MobFileCleanerTest.linkOfACloneStaysWhileAStoreFileRefersToItsTarget`.
