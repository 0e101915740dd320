# Removing a family's ZSTD dictionary made its standby unreadable

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The source changes the codec, compacts, and removes the dictionary's attribute. The standby loses the attribute too, while its files still need the dictionary.
- **Cause:** A standby used the dictionary if the remote site had the file, and it does not run the source's compactions.
- **Fix:** `CompressionDictionaries` suspends the attribute on a standby until promotion. A family that already has a dictionary, from an earlier release or a promotion, keeps it while the file exists. A failback returns the source's own value.
- **Cost:** Such a standby's files are larger.
- **Test:** `TenantIsolationIT.standbyStartsNoDictionaryAndKeepsTheOneThatItsFilesMayUse`. The test of missing dictionaries now adapts for a serving table, because a standby suspends every path.
