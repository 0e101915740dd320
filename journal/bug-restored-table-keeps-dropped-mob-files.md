# One restored MOB table kept every tenant's dropped MOB files

- **Found by** an independent tester (a model), on a cluster, in [the fix for cloned MOB tables](bug-cloned-mob-table-loses-values.md).
- **Symptom.** While any table that Tallow had restored, or that was altered to `IS_MOB`, had a family of the same name, no once-linked MOB file left the archive, also after its table's drop.
- **Cause.** Such a table's store files have no list of MOB files, and the search failed on them as on unreadable ones.
- **Fix.** A file without tags has no reference. The master reads the cells of any other file without a list.
- **Cost.** Each search reads those files whole, until a compaction has replaced them.
- **Test.** `MobFileCleanerTest.storeFileWithoutAList…`.
