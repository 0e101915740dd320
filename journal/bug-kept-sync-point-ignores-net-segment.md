# A dry run with `--keep-copy` predicted a sync point beyond an unproven net segment

- **Found by** an independent tester (a model).
- **Symptom.** The promotion ended 52 s before the time that the dry run had printed.
- **Cause.** The prediction took all contiguous log. The applier stops before a net segment that it cannot apply as one step.
- **Fix.** Both use one condition. The prediction knows only the tombstones that the standby has applied, so a future-dated one in the remaining log can still end the promotion earlier.
- **Cost.** None.
- **Test.** `NetSegmentsTest.keptCopyIsExpectedToStopBeforeAnUnprovenNetSegment`.
