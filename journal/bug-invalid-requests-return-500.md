# Invalid switchover and export requests got status 500

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** A switchover without `to`, and an export to a name that HDFS cannot have, gave a Java exception.
- **Cause.** A missing parameter was a null check, and Hadoop's `IllegalArgumentException` was not converted.
- **Fix.** Both get status 400, and name the input.
- **Tests.** `ExportTargetTest.directoryThatHdfsCannotNameIsBadInput`, `ApiServerTest.missingRequiredParameterIsBadInput`.
