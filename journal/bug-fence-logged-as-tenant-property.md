# Restores of a switched tenant failed, or became promoted tenants

- **Found by** the [release audit](audit-release.md), in 106 switchovers under faults. The first affected cut followed the first kill of a master.
- **Symptom.** 39 restored namespaces had the property `tallow.standby.fence`. With the fence of a standby (6), the job failed while publishing. With a promoted one (33), the rows were right,
  but the servers took the namespace for a promoted tenant that the repository had lost: they reported `repository_loss`, backed it up, and treated every new remote namespace as promoted too.
- **Cause.** A full removes the fence from the namespace's properties, and the journal's reader did not. Before either site could be primary, no captured namespace had one. A master's start, a change of the namespace, a quota or a grant journals the properties.
  A master that started just before an activation also journaled those of its standby, and that record's time lay after the boundary.
- **Fix.** The reader removes the three properties with the code that fulls use, and the master journals no definition of a standby. No release has written such a log.
- **Tests.** `JournalReaderTest.definitionOmitsTheFenceOfAFormerStandby` and `MasterJournalTest.standbyHasNoDefinitionButItsDropAsAPrimaryIsRecorded`. Each failed without its fix.
