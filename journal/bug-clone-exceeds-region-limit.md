# A clone exceeded a region limit that its source fitted

- **Found by:** an independent tester (a model).
- **Symptom:** The standby had more regions than the source. The job cloned it, and failed while it published the table in a namespace with `maxregions`.
- **Cause:** The job checked the limit with the source's regions.
- **Fix:** A table comes from the repository if its snapshot has more regions than the source, and the target namespace has a limit. That check then bounds every clone.
- **Cost:** Such a table is not cloned even if the limit is ample.
- **Test:** `CloneRestoreIT.regionLimitOrCorruptBlockSelectsTheRepository`.
