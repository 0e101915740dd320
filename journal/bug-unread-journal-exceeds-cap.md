# The master's journal counts against no cap (open)

- **Found by:** a developer (a model), as the remainder of [an earlier fix](bug-unsealed-ddl-exceeds-cap.md).
- **Symptom:** With every agent down, five descriptors of 1 MB grow the spool beyond a cap of 4 MB, without a `cap_breach`. Nothing is lost.
- **Cause:** Only capture deletes the journal's files, and the master writes them without a limit.
- **State:** No fix was built. The master needs each tenant's bytes in the journal, also after a failover, and a record that keeps an operation's order without its descriptor.
- **Test:** `MasterJournalTest.journalThatNoAgentReadsStaysUnderTheCap`, which is expected to fail.
