# On a versioned SeaweedFS bucket, every commit log stops after about 1,000 names

- **Found by** an independent tester (a model), with SeaweedFS 4.18.
- **Symptom.** Group logs stopped 12 minutes after the start. No process logged a cause, and `status` blamed HDFS for every tenant.
- **Cause.** That server's listing reads 1,002 entries, delete markers included, and then reports that it is complete. The newest commit is never listed, so its successor's writer tried the same name for ever, and held the log's lock.
- **Fix.** The probe of a daemon's start and of `tallow check` refuses a bucket whose object has a version id and the header `Server: SeaweedFS`, of any release. Elsewhere, a commit fails after 100 attempts that no listing shows, and names that cause.
- **Rejected.** A probe of the behaviour would need over 1,000 locked versions at each start. Listing from the last known checkpoint with `start-after` would not help a new process.
- **Open.** Versioning that is enabled under running servers is refused only at their next start, and a proxy can hide the header. `repository copy` does not probe, because `--as-of` must read such a bucket.
- **Tests.** `VersionedBucketIT`, `CommitLogTest.commitThatNoListingShowsFailsWithTheCause`.
