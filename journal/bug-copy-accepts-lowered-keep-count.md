# The second copy deleted a kept or held full without `--accept-loss`

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** After `policy.keep-yearly` was lowered or a hold released, one run recorded that, and a later run deleted the full. Both exited with 0.
- **Cause.** Only a shorter `policy.retention` counted before anything had expired.
- **Fix.** A lower count of kept fulls and a released hold count at once too.
- **Cost.** Each release of a hold that a run has seen needs one run with `--accept-loss`. Until then the copy gets no newer backups of that tenant.
- **Test.** `RepositoryCopierTest.weakerProtectionNeedsAcceptanceBeforeAnythingExpires`.
