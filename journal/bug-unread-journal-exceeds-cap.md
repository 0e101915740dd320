# The master's journal counted against no cap

- **Found by:** a developer (a model), as the remainder of [an earlier fix](bug-unsealed-ddl-exceeds-cap.md).
- **Symptom:** With every agent down, five descriptors of 1 MB grew the spool beyond a cap of 4 MB, without a `cap_breach`.
- **Cause:** Only capture deletes the journal's files, and the master wrote them without a limit.
- **Fix:** The journal's descriptors and namespace properties get 1% of `log.cap`, and at least 1 MiB (`JournalLimit`). A tenant may use three quarters of what the others leave. Beyond that the master writes the record without its definition, which keeps the operation's order, and a loss record, which `status` shows without an agent. Capture turns such a record into a `cap_breach` gap.
- **Cost:** Two more NameNode calls for each schema change. Each operation still takes about 100 bytes that nothing limits.
- **Test:** `MasterJournalTest.journalThatNoAgentReadsStaysUnderTheCap`, which fails without the fix; `JournalLimitTest`, `JournalReaderTest.omittedDefinitionsBecomePlaceholders` and `CaptureProgressTest.definitionThatTheJournalOmittedIsACapBreachOfItsTenant`.
