# On S3, deleting folded packs stopped a server's recovery points

- **Found by** an independent tester (a model), on an S3 mock with assumed latencies.
- **Symptom.** No group commit for 46 s after each fold interval.
- **Cause.** The collector wrote the log's checkpoint only after it had deleted 1,200 packs. Meanwhile the log reached 256 commits, at which a commit checkpoints and trims it, inside the lock that all tenants share.
- **Fix.** A job of its own checkpoints the current log, at least every 20 s once it has 32 commits. Checkpoints between the deletions would still wait for a deletion that hangs, and for the collection of other logs.
- **Cost.** Up to one more checkpoint every 20 s for each server. A commit still trims the log if trimming itself cannot keep pace with the commits.
- **Test.** `GroupLogServiceTest`.
