# A slow group commit, or one of unknown outcome, reloaded intact standbys

- **Found by** two independent testers (models), with a slow NameNode and with 503s from S3 (`unknown-group-commit-reloads-standby`).
- **Symptom.** `standby_rebaseline` reported an older repository, although nothing was lost. A sync point went back by 11 minutes. It also explains the two false reports after a server's host was destroyed.
- **Cause.** After 5 s or a failure, the applier commits its step to the catalog itself. If the step's record had reached the tail meanwhile, that decision changed nothing and stored nothing, but returned the advanced state. The applier took that watermark for a stored one. Its next record began there, replaced the tail's only record, and so applied to no stored state.
- **Fix.** `FencedCopy` takes the watermark from a decision that has stored a change, never from a returned state. The claim of an epoch had the same mistake, for a late step of the previous epoch.
- **Cost.** None. Storing the tail's step with every decision was rejected: each poll of an applier would write to its catalog.
- **Test.** `FencedCopyTest`, for both triggers.
