# A switchover made a standby with a missing file the primary

- **Found by** an independent tester (a model).
- **Symptom.** A store file of the standby was deleted after its last scrub. `switchover` printed `complete`, and `promote` of a tenant that had switched over printed the loss `none`. The new primary lacked 300 of 400 rows.
- **Cause.** Four methods decided whether a copy may become primary, and only the first promotion's checked the files.
- **Fix.** `CopyEligibility` states the precondition once: a cut of the tenant's history, a completed load, and readable files. A switchover checks the files just before its drain, while clients still write, and waits for the reload of a damaged table. A scrub that condemns a table during the drain cancels it. An offline promotion refuses such a copy without `--keep-copy`.
- **Rejected.** A second check after the drain would lengthen every switchover's downtime, and a file can vanish just after that one too.
- **Cost.** One [check of the files](bug-promotion-accepts-corrupt-block.md) in `preparing`.
- **Tests.** `SiteLogTest.drainStartsOnlyOnceTheTargetsFilesAreReadable`, `CopyEligibilityTest.damagedTableIsCondemnedAndAnUnavailableOneIsNot`.
