# A new namespace ended the pause of its predecessor

- **Found by** a developer (a model), by reading.
- **Symptom.** A paused namespace was dropped and created again. Its log was sent, including the drop.
- **Cause.** Tenants of one name share a queue, whose mode a registration reset.
- **Fix.** While a pause keeps a predecessor's log queued, the new tenant starts paused, with the event `tenant_paused`. Sending only the new log was rejected: its standby has the same namespace, and would replace the copy that the pause protects.
- **Cost.** The new namespace has no backup until an operator resumes the name.
- **Test.** `SpoolSwapScenarioTest.pauseOutlastsANewNamespaceWithTheSameName`.
