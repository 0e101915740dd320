# A standby without progress was not listed as a problem

- **Found by:** an independent tester (a model).
- **Symptom:** With the only remote RegionServer down for 190 s, the tenant was `stalled`, but the status had no problem, `tallow_stalled_jobs` was 0, and no alert fired.
- **Cause:** `StandbyView` applied the deadline only to the tenant's state. The applier's own failures never added up to a stall, because each pass during its backoff counts as a success.
- **Fix:** `RemoteReporter` adds a stall of job `standby-sync` for each standby that has work and misses the deadline. Problems, metrics and alerts derive from it.
- **Cost:** None.
- **Test:** `RemoteReporterTest.standbyWithoutProgressForTwoMinutesIsAProblem`.
