# The switchover's dry run approved a tenant that could not switch over

- **Found by** an independent tester (a model).
- **Symptom.** The dry run of a paused tenant printed "would switch over". The command then waited for its whole timeout.
- **Cause.** The dry run read only the catalog's hold and the standby's phase.
- **Fix.** It also asks both sites for their records, requires a log that is recent or advances, and a standby without an error, and checks the files as the switchover does.
- **Cost.** A few calls to each site and a check of the files for each tenant, and up to 20 s for one whose log has stopped.
- **Not covered.** A stalled capture at the target, which reports to the servers only during a request.
- **Test.** `CopyEligibilityTest.dryRunOfASwitchoverFindsAStoppedLogAndADamagedTable`.
