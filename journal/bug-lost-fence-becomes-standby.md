# After a rollback of the repository, a fenced site became a standby again

- **Found by** an independent tester (a model), by [reading](audit-primary-record.md).
- **Symptom.** A site was fenced, because it might have the only copy of some writes. The repository lost that, and a switchover was cancelled or requested twice while the site was silent. The site then became the standby, which an applier overwrites.
- **Cause.** Any lower revision, and any revision of an earlier term, counted as part of the catalog's history. An older repository reuses those numbers.
- **Fix.** A rejoin records the revision whose writes it has saved. A fenced secondary with any other copy is fenced in the catalog too. Random ids would need a list of all revisions and a new text at the sites, and only this transition destroys data.
- **Cost.** A standby that is rolled back to a fenced state from before the saved one needs another rejoin. So does one whose rejoin an earlier release had committed, but not yet sent. Format 6 has one more field.
- **Tests.** `SwitchoverRollbackTest.siteStaysFenced*`, `PrimaryRollbackTest.siteWhoseFenceTheRepositoryHasLostKeepsItsWrites`.
