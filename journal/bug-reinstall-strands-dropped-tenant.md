# A tenant that was dropped between an uninstall and a reinstall could not be erased

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The tenant stayed `stalled`, and `tenant erase` said that it still had its namespace.
- **Cause:** Only a drop in the log, or a later id, ends a tenant. Lost drops were inferred from the spool's list of namespaces, which the uninstall deleted.
- **Fix:** Agents list the ids that are recorded under HBase's root directory. If a queue never had its name's last id, and the namespace is gone after a capture barrier, one commit gives that id a gap and a drop.
- **Cost:** One more NameNode listing per agent and capture interval. After an emptied spool, earlier drops are shipped again, so a new repository lists those tenants as dropped.
- **Test:** `SpoolSwapScenarioTest.dropThatAnEmptiedSpoolLostEndsTheTenant`. It failed without the fix.
- **The tester's script:** passes.
