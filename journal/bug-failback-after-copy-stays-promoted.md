# After a start on a copy from before a failback, the tenant stayed promoted

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** `primary_site` was `remote` while only the source took writes. A switchover reported success and did nothing, and `restore --latest` was refused.
- **Cause.** Two jobs close an origin's divergence: one while the branch is active, the other while the origin is in the phase `PROMOTED`. Here the source's report ended the branch, and the recovered term ended the phase, so neither ran.
- **Fix.** Once the sites agree on a record, `BranchHandover` also closes the divergence of a branch that has ended.
- **Test.** `BranchHandoverTest.divergenceClosesIfTheSourceReportsTheBranchsEndBeforeTheTermIsRecovered`.
