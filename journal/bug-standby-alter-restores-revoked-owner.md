# A change of the store file tracker let a revoked owner read the standby

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** After `change_sft` on a table whose `OWNER` had no grant, that user had every right on the standby's table.
- **Cause:** HBase grants a table to its `OWNER` in each alter. The source's change of the tracker runs no such hook, so no later settings corrected the applier's alter.
- **Fix:** The applier puts the owner's grant back after each alter, [as a revert does](bug-revert-alter-restores-revoked-owner-grant.md).
- **Cost:** Two requests for each alter of a table with an `OWNER`, who has every right between them, and keeps them until the next change of a grant if the server dies there.
- **Test:** `GrantCases.standbyLacksARevokedOwnersGrantAfterAChangeOfTheTracker`.
