# An alter without reopening leaves copies wrong (open)

- **Found by:** an independent tester (a model).
- **Symptom:** An alter with `REOPEN_REGIONS => false` raises `VERSIONS` of over 512 stores, or enables `NEW_VERSION_BEHAVIOR`. After the regions have reopened, restores and the standby have cells that the source lacks, and the tenant is `healthy`.
- **Cause:** `RetentionChange.invalidateTable` invalidates the table once. Its table full precedes the reopening, and the regions keep their old rules until then.
- **Fix and test:** [Written, not merged](unmerged-fixes.md).
