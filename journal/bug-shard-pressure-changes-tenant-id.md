# A brief backlog after a spool swap gave a tenant a new id

- **Found by** a developer (a model), when new messages changed the schedule of a simulation.
- **Symptom.** The drop of a namespace's predecessor ended its current id.
- **Cause.** A queue stopped waiting for capture to read the repeated drops as soon as one shard was under pressure.
- **Fix.** It stops only after 10 consecutive polls under pressure. Longer pressure can still change the id; the backups stay under the earlier one.
- **Cost.** Capture can wait for those polls after a loss of the spool.
- **Test.** `SpoolSwapScenarioTest.recreatedNamespaceKeepsItsIdAlthoughTheCopyHasAPredecessorWithoutOne`, which failed without the fix.
