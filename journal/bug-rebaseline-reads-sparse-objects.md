# A re-baseline read unchanged store files

- **Found by** `DifferentialFullIT`, which stalled in two runs of the suite. `data/stalled-rebaseline.tar.xz` has the logs.
- **Symptom.** A re-baseline read megabytes of rows whose store files had not changed, if the tenant's baseline had begun during the test's writes.
- **Cause.** The second full then shared a few unchanged rows of each of the baseline's objects. The re-baseline refused to share those sparse objects, so the agent read up to eight chunks around each.
  A build that logged each refusal showed this for every range.
- **Fix.** Unread rows are shared whatever objects hold them. The next full that reads them stores them again.
- **Cost.** Sparse objects can stay until the next scheduled full.
- **Test.** `ChunkSharingTest.rebaselineDoesNotReadUnchangedRowsOfSparseObjects`, which read 6,072 of 8,000 cells before the fix. The cluster test also passes with the stalled runs' order of fulls and writes forced.
