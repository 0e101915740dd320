# A repeated revert of a drop gave back revoked grants

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Repeating or widening the revert of a drop restored a grant that had been revoked since, and reset the table's quotas, without a conflict or warning.
- **Cause.** Every job whose range had a drop applied the earlier quotas and grants, even if the table existed.
- **Fix.** A revert marks the table that it creates. The first job that completes applies the settings and removes the mark, so a cancelled job's successor still applies them.
- **Cost.** One more alter at the end of such a revert.
- **Test.** `GrantCases.onlyTheRevertThatCreatesATableRestoresItsGrants`.
