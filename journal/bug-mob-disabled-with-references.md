# Turning MOB off without a compaction made the copies differ from the source

- **Found by** a developer (a model), by reading. The test reproduced it on a cluster; there is no tester's script.
- **Symptom.** After `IS_MOB => false`, the source returned references, while restores and the standby returned the values.
- **Cause.** `IS_MOB` decides how HBase reads a stored reference. The log has the values, and fulls resolved references in every family.
- **Fix.** Each region searches its store as it reopens after a change of `IS_MOB` in either direction (`MobReferences`), and invalidates the table if it has a reference.
  A full resolves references only in a family that has `IS_MOB`. The log cannot be exact, because flushes decide which values are references.
- **Cost.** A gap and a table full in that case, and also if over 512 stores change or the search of files with tags takes over 5 s.
  Later backups hold the references, as the source shows them; the values stay in the earlier ones. A RegionServer with an older plugin makes any such change a gap.
- **A later MOB family.** HBase's scanner of a MOB family also tries to resolve the row's references in earlier families. It searches its own directory, so it returns
  the value only while the RegionServer's cache has the file, and fails otherwise. A read without a cell of that family always returns the reference.
  An earlier version of the fix copied the values, which was wrong for those rows and changed with the later family's schema. Copies now have the reference.
- **Test.** `StoreFileCases.copiesFollowAChangeOfMobInAFamilyWithReferences`. It failed without the fix.
