# Staging namespaces stayed after an older copy replaced the repository

- **Found by** an independent tester (a model).
- **Symptom.** Four `tallow_restore_*` namespaces remained at the remote site.
- **Cause.** Only a job removes its staging namespace, and the older copy lacks the jobs that were submitted after it.
- **Fix.** One server drops the remote staging namespaces and snapshots whose job is missing and older than `repository.orphan-age`. Those at the source are left to the operator, because a server contacts that site only for a job.
- **Cost.** One listing of namespaces per maintenance pass.
- **Test.** `PublishingIT.stagingOfAJobThatTheRepositoryLacksIsDropped`.
