# A reinstall left no gap if the earlier plugin kept no counters

- **Found by** a developer (a model), by reading. The test reproduces it on a spool; it was not run with the plugin of release 0.2.0.
- **Symptom.** After an uninstall and a reinstall, a tenant got its recorded id back, and the time without Tallow was sealed as idle.
- **Cause.** Only the plugin's counters reported an emptied spool.
- **Fix.** A queue that never had an id, and takes a recorded one, begins with a gap up to the resolved time.
- **Cost.** After an emptied spool, a tenant may have this gap beside the plugin's.
- **Test.** `TenantIdentityTest.recordedIdBeginsWithAGapInAnEmptiedSpoolAlthoughNoServerReportsALoss`. It failed without the fix.
