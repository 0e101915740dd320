# A table name with a digit outside ASCII fails its tenant's fulls (open)

- **Found by** a developer (a model), by reading. The test reproduced it on a cluster; there is no tester's script.
- **Symptom.** The snapshot of a table such as `sales２` fails once the table has a file. The failure is reported, and the log still carries the table's writes.
- **Cause.** HBase verifies a snapshot through link names, whose pattern admits fewer digits than a table's name.
- **State.** No fix was built. It needs a replacement for HBase's snapshots, with its own manifest and its own hold on archived files.
- **Workaround.** Copy the rows to a table with another name.
- **Test.** `PublishingIT.tableWithANonAsciiDigitGetsASnapshot`, which is expected to fail.
