# A tenant that is dropped between an uninstall and a reinstall cannot be erased

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** The tenant stays `stalled`, and `tenant erase` says that it still has its namespace.
- **Cause.** Only a drop in the log, or a later id, ends a tenant. Lost drops are inferred from the spool's list of namespaces, which the uninstall deleted.
- **Open.** No fix was tried. An agent must compare the ids recorded under HBase's root directory with the namespaces, and ship a drop for each that is gone.
- **Test.** `SpoolSwapScenarioTest.dropThatAnEmptiedSpoolLostEndsTheTenant`, which empties the simulated spool. It is marked as expected to fail.
