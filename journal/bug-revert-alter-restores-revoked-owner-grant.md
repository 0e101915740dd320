# A revert that altered a table gave its owner every right

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** After the revert of a family's drop, the table's `OWNER` had rights that had been revoked.
- **Cause.** HBase grants a table to its `OWNER` in each alter.
- **Fix.** A revert reads that grant before each alter and puts it back, and revokes it at once in a table that it creates.
- **Cost.** Two requests for each alter. The owner has every right between the alter and the second request, and keeps them if the server dies there.
- **Test.** `GrantCases.revertOfAFamilysDropKeepsTheOwnersGrant`.
