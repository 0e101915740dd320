# Two lost commit files deleted all of a tenant's backups

- **Found by:** an independent tester (a model).
- **Symptom:** With both commits beside a checkpoint lost, the catalog read as empty, and the search for orphans deleted three held fulls.
- **Cause:** A lone checkpoint looks like a late write into an emptied repository. The collector took every directory that the catalog lacked for garbage.
- **Fix:** A lone checkpoint is valid if the repository has a manifest that it refers to. Independently, a full with a manifest and no record in the catalog stops the deletion of that tenant's orphans, with the event `repository_loss`.
- **Cost:** Such directories stay until an operator puts the catalog back or deletes them. The spool's logs have no such evidence, and still ignore a lone checkpoint.
- **Test:** `LostCommitTest.checkpointOfStoredFullsSurvivesTheLossOfBothCommits`, `objectsOfALostCatalogStayAndAreReportedOnce`.
- **The tester's script:** passes.
