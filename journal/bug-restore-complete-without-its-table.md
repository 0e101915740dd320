# A restore completed although another table had its target name

- **Found by:** an independent tester (a model).
- **Symptom:** Of 12 concurrent restores to one table, two completed, one of them with the other's cut.
- **Cause:** If the name is taken after the client's existence check, the master restores the snapshot onto the staging table and reports success. Nothing checked the target afterwards. Region ids, which are creation times, could also match those of a client's table.
- **Fix:** After each clone, the target must have the [job's marker](bug-restore-drops-published-tables.md). All targets are also checked before the first clone.
- **Cost:** A few more calls to the master per table.
- **Test:** `PublishingIT.publishingRefusesATableThatIsCreatedJustBeforeTheClone`, `publishingRefusesAnotherTableWithEqualRegionIds`.
- **The tester's script:** passes.
