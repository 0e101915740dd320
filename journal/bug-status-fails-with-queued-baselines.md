# With 400 queued baselines, status lost the remote site

- **Found by:** an independent tester (a model).
- **Symptom:** With 50 ms of delay at the repository's NameNode, 15 of 15 status requests said that the remote site did not answer. Backups went on.
- **Cause:** Each report of a tenant without a baseline waited for the progress of all fulls, which is read serially. The published reports then aged, and each request rebuilt all 400.
- **Fix:** Reports use the previous progress while it is read again. Requests still do not share their rebuilds.
- **Cost:** Forecasts of baselines can be one reading older.
- **Test:** `CachedValueTest.slowReloadDelaysNoCallerThatAcceptsThePreviousValue` tests the new method; only the tester's script shows the symptom.
