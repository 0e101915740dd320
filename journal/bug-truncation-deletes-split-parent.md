# A truncation after a split deleted files that snapshots, clones and capture needed

- **Found by** an independent tester (a model), once. A developer (a model) reproduced it on a cluster.
- **Symptom.** After a split, a snapshot, a clone and a truncation, the snapshot and the clone lacked a store file, and every snapshot of the clone failed, so its tenant got no full. A bulk load that was not captured before the split and the truncation became a gap of its table.
- **Cause.** A defect of HBase. `TruncateTableProcedure` archives only the table's current regions, and deletes the directories of split parents whose daughters have not compacted yet. A drop archives them.
- **Fix.** Before a truncation, the source's master copies a split parent's file to the archive if a snapshot of any table, a clone or capture needs it (`SplitParentFiles`). A move would break the daughters if the truncation rolled back.
- **Cost.** Such a truncation reads the manifest of every snapshot, and waits for the copy. The remote site's master does not do this for a promoted copy's own snapshots and clones.
- **Test.** `UnloggedChangeIT.truncationKeepsTheFilesOfASplitParent`, whose first three cases fail without the fix. The fourth has only a snapshot of a dropped clone, which the first version of the fix ignored.
- **On a cluster.** The reproduction, with 16 combinations of compaction, links, preserved splits and a deleted snapshot, passes (one run).
