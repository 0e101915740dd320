# Lost backfill set no metric

- **Found by** an independent tester (a model).
- **Symptom.** Prometheus's rule for lost log did not fire.
- **Cause.** `tenant_needs_rebaseline` required that no chain reach the end of the log.
- **Fix.** The remote site also sets it while the live chain has lost backfill.
- **Cost.** A new field in the servers' reports.
- **Test.** `RemoteReporterTest.lostBackfillSetsTheRebaselineMetricUntilTheNextFull`.
