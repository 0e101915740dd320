# An older spool gave a recreated namespace a new id (open)

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The namespace lost its hold, and its backups were no longer listed under its name.
- **Cause.** The spool's copy held a dropped predecessor without an id. It got an incarnation from the clock, greater than the one recorded for the present namespace, which was then not used.
- **Partial fix.** If the present namespace has a recorded incarnation, the predecessor gets a lower one. The drop's time cannot serve, because a repeated capture gives it a later one.
- **Cost.** The dropped predecessor may appear under two ids.
- **Test.** `SpoolSwapScenarioTest.recreatedNamespaceKeepsItsIdAlthoughTheCopyHasAPredecessorWithoutOne`. It failed without the fix.
- **The tester's case still fails**, and has no expected-failure test. After the swap, the name had three ids, and none was the predecessor's lower one. The recorded id got `backup_cancelled` ("the namespace was dropped"),
  and a new id followed without the hold. Probably the queue takes the recorded id before capture has read the old drop again, which then ends it.
