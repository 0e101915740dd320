# One flipped bit in a pack and a server's crash lost a reported cut

- **Found by** an independent tester (a model). It was a known issue.
- **Symptom.** A `corruption` gap and a new baseline, although the source had confirmed the cut.
- **Cause.** A frame had one object until its fold. The only other copy was the receiving server's cache.
- **Fix.** Each pack is stored twice before its commit, and a reader that finds a frame missing, corrupt or without a replica reads the copy. The collector deletes four objects at once, to keep pace on S3.
- **Options.**
  - Resending from the source was built earlier and deleted: damage shows at the fold, so the source would have to hold 15 minutes of WALs, 75 GB of the cap at the reference load.
  - Parity over consecutive packs costs a few percent of the bytes, but leaves the newest confirmed packs unprotected, and a pack cannot be deleted before its group.
  - A copy that is written after the confirmation adds no latency, and has the same window.
- **Cost.** The log is written three times instead of twice: pack, copy and folded segment. A group commit makes one more write, beside the pack's on HDFS and after it on S3 or a directory. Not measured.
- **Commits and checkpoints** got their [second object later](bug-lost-group-commit-loses-confirmed-cut.md).
- **Tests.** `LostObjectTest`. The tests and the simulation that expect a gap now remove the copy first.
