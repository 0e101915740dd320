# A release let an empty namespace of a rebuilt source replace the only standby

- **Found by:** an independent tester (a model), by reading an unreleased fix.
- **Symptom:** After `release --all`, the empty `default` of a rebuilt source was free to replace the earlier id's standby.
- **Cause:** Any release after the successor's creation counted as the operator's consent.
- **Fix:** The successor must also have a table.
- **Cost:** An empty successor has no standby.
- **Test:** `StandbyProtectionTest.releaseDoesNotLetAnEmptyNamespaceOfARebuiltSourceReplaceTheCopy`.
