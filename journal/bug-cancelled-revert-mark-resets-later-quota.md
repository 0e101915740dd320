# After a cancelled revert of a drop, another revert reset the table's quota

- **Found by** an independent tester (a model), in [another fix](bug-repeated-revert-restores-revoked-grant.md).
- **Symptom.** The revert of a later truncation undid a quota change that followed its range.
- **Cause.** The cancelled job's mark stayed on the table, and any job that recreates families applied its own range's settings to a marked table.
- **Fix.** Only a job whose range has the table's drop applies them.
- **Cost.** None.
- **Test.** `RevertRunnerTest.onlyTheRevertOfATablesDropOffersQuotasAndGrants`.
