# Copies lacked the grant that an alter makes

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** HBase grants an altered table to its `OWNER`, or else to the caller. The standby and restores lacked that grant until the namespace's next change.
- **Cause.** HBase writes it without the hook for grants.
- **Fix.** The master logs the namespace's grants after an alter, as after a creation.
- **Cost.** With quotas or authorization, one more record for each alter.
- **Test.** `GrantCases.standbyHasTheGrantThatAnAlterMakes`.
