# A cut before a namespace drop restored without its quotas

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** While the agent was down, a tenant created a table and was then dropped. A cut before the drop restored all rows, but no quotas, without a warning.
- **Cause:** The journal's definitions of a namespace have no quotas and grants. Capture read them from HBase, after the drop had deleted them. A table's drop had the same effect on that table's settings.
- **Fix:** Before it drops a table or a namespace, the master saves the quotas and grants if the journal still has a definition of that namespace. Capture prefers the first such record after a definition.
- **Cost:** With quotas or authorization, a drop waits up to 10 s for that record. If it cannot be written, the master logs an error and the drop proceeds, with the old effect. The control directory has a new subdirectory, `settings`, which older agents ignore.
- **Test:** `JournalReaderTest.definitionHasTheQuotasFromBeforeTheNextDrop`. Only the tester's script checks the master's part.
- **The tester's script:** passes.
