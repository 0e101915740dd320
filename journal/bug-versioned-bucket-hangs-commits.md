# On a versioned SeaweedFS bucket, every commit log stops after about 1,000 names

- **Found by** an independent tester (a model), with SeaweedFS 4.18.
- **Symptom.** Group logs stopped 12 minutes after the start. No process logged a cause, and `status` blamed HDFS for every tenant.
- **Cause.** That server's listing reads 1,002 entries, delete markers included, and then reports that it is complete. The newest commit is never listed, so its successor's writer tried the same name for ever, and held the log's lock.
- **Fix, in part.** A commit fails after 100 attempts that no listing shows, and names that cause.
- **Open.** The probe at a daemon's start accepts such a bucket, and its logs still stop. Readers see an older state meanwhile. A probe would need over 1,000 locked versions at each start. Listing from the last known checkpoint with `start-after` would not help a new process.
- **Test.** `CommitLogTest.commitThatNoListingShowsFailsWithTheCause`.
