# An offline promotion accepted a source that its rejoin had not loaded

- **Found by** an independent tester (a model).
- **Symptom.** The remote site was lost during a rejoin's load. `promote --to source --offline` succeeded without `--keep-copy`, and the source had 100 of 2,100 rows.
- **Cause.** The command looked for evidence against the copy: the role `FENCED`, or a running swap. A rejoin changes the role first, and swaps last.
- **Fix.** After a forced term, `CopyEligibility.findIncompleteLoad` requires evidence for it: an applier's mark at or after the term's boundary. A staging table counts as a running load. The command also checks the files.
- **Cost.** One check of the files, unless the command has `--keep-copy`.
- **Test.** `CopyEligibilityTest.siteWithoutServersProvesItsLoadByAMarkOfTheTerm`.
