# A truncation removed a table's grants from the standby

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** A user with a grant on the table could not read the standby after a truncation.
- **Cause:** The standby applies a truncation as a drop and a creation, and HBase deletes a dropped table's grants.
- **Fix:** The master logs the namespace's grants after a truncation, as after a creation.
- **Cost:** One more record for each truncation.
- **Test:** `SourceScenarioIT.standbyFollowsMobValuesGrantsAndATombstoneThatAScannerRetains`.
