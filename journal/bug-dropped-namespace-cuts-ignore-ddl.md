# The cuts before a namespace's drop ignored DDL that capture had not read

- **Found by:** an independent tester (a model).
- **Symptom:** A tenant truncated a table and was dropped while its agent was down. A restore to a time between the two completed with the truncated rows, without a gap. A restart of the agent on a loaded machine sufficed.
- **Cause:** A master that gave no sample delayed only the namespaces that existed at that moment. The dropped tenant's progress passed its unread records, which then got later times. A loss of "every tenant" omitted it in the same way.
- **Fix:** "Every tenant" includes each name that has a recorded tenant id. The losses of names that have ended are collected unsealed, as before.
- **Cost:** One more listing for each such loss, and for each pass that a master or a server without records delays.
- **Test:** `SourceClusterTest.serverWithoutRecordsDelaysATenantThatWasDroppedSince`.
