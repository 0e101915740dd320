# A new namespace ends the pause of its predecessor (open)

- **Found by** a developer (a model), by reading.
- **Symptom.** A paused namespace is dropped and created again. Its log is sent, including the drop.
- **Cause.** Tenants of one name share a queue, whose mode a registration resets.
- **Fix.** Not attempted.
- **Cost.** None.
- **Test.** `SpoolSwapScenarioTest.pauseOutlastsANewNamespaceWithTheSameName`, which is expected to fail.
