# A new configuration expired the backups of an intact repository

- **Found by:** an independent tester (a model).
- **Symptom:** After the loss of the remote site, `tallow init` wrote a file without the old policy, and the default of 30 days expired backups that were kept for a year.
- **Cause:** The retention existed only in the configuration file.
- **Fix:** Each maintenance pass records the tenant's retention keys in its catalog, also during a hold. A recorded key that the configuration lacks stays in force, with the event `retention_extended`. `backup expire` and `tenant erase` honour the recorded minimum.
- **Cost:** One commit per tenant when a key changes. A restart no longer applies a removal; only an explicit value shortens a retention. A repository is protected once a server of this release has run on it with the intended keys.
- **Test:** `KeepTest.onlyAnExplicitValueShortensTheRecordedRetention`, `retentionIsRecordedDuringAHold`; `ControlsTest` for the minimum.
- **The tester's script:** passes.
