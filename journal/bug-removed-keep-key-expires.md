# Removing a `keep-*` key deleted the kept fulls

- **Found by:** an independent tester (a model).
- **Symptom:** `tenants.acme.keep-yearly` was absent for 10 s, and the yearly full was deleted without an event.
- **Cause:** A reload carried over only removed `retention` keys.
- **Fix:** `RetentionKeys` carries over every key that decides what expires, both on a reload and from the [record in the catalog](bug-runbook-init-expires-backups.md).
- **Cost:** To stop keeping fulls, an operator sets the key to 0.
- **Test:** `SettingsFileTest.onlyAnExplicitValueShortensARetention`, `KeepTest.onlyAnExplicitValueShortensTheRecordedRetention`.
- **The tester's script:** passes.
