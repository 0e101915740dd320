# A version delete uncovered a put that a compaction then dropped

- **Symptom.** A region showed an older version after a version delete. A compaction whose input lacked that delete removed it, while the log kept it, so a restore had a version that the source had lost.
  `DisplacedVersionsFuzzTest` found it in 7 of the 160 histories of the seeds 192 to 383, all under `NEW_VERSION_BEHAVIOR`. Stock HBase counts the same way.
- **Causes.**
  1. HBase's tracker for that behaviour masks excess versions for good, but ignores `MIN_VERSIONS`.
  2. It counts sequence ids, so two puts of one edit are one version there, and two for a compaction.
  3. In any family, the family's TTL can pass after the delete. A compaction without the delete then counts the deleted put as the one that `MIN_VERSIONS` keeps.
- **Options.** Rewriting the uncovered put, as other families do, gives it a new sequence id, which changes what HBase counts at each earlier tombstone.
  Never applying `MIN_VERSIONS` in a minor compaction would make every such table keep expired versions until its next major one.
- **Fix.** For 1 and 2, the delete discards the puts that were excess before it and that the tracker does not mask. That costs a version delete one more read of its column.
  For 3, a compaction that may lack a version delete applies the TTL as of the first write that it does not read. `VersionDeleteTest` has each cause.
- **Later.** The hooks did not see a version tombstone in a loaded file, or one that an applier had written without the WAL before a promotion. Any loaded file and any such write now count as a possible version delete.
