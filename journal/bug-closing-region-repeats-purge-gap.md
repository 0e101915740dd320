# A region that closed just after a major compaction got a false gap

- **Found by** an independent tester (a model), on a running cluster, while testing [another fix](bug-full-keeps-purged-tombstones.md).
- **Symptom.** A major compaction with a concurrent flush, followed by a region move, cost a table gap and a table full.
- **Cause.** That fix logged the purge again after the commit, from another thread. A closing region refused the marker, which was recorded as a loss.
- **Fix.** The flush logs the marker itself, while it keeps the region open. It only has to follow the start of the full's log, not the commit.
- **Cost.** None.
- **Test.** `StoreFileCases.fullBetweenAPurgeMarkerAndItsCommitLosesNoLaterPut` closes the region at the commit, and forbids a re-baseline.
