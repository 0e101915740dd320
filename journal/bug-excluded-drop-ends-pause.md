# A drop during an exclusion ends a pause (open)

- **Found by** an independent tester (a model).
- **Symptom.** The drop of a paused and then excluded namespace is sent, and deletes its standby. Its backups stay. Including a paused tenant again also logs a resumption and a pause that no operator requested.
- **Cause.** A queue has one mode. The exclusion replaces the pause, and the recorded pause is restored only for a namespace that exists.
- **Fix.** Not attempted.
- **Cost.** None.
- **Test.** `SpoolSwapScenarioTest.pauseOutlastsADropDuringAnExclusion`, which is expected to fail.
