# The log enabled a standby table whose directory was lost, and the standby stalled

- **Finder.** A developer (a model), as a limit of [the lists of store files](bug-standby-loses-closed-file.md).
- **Symptom.** If the log enabled a table between the loss of its directory and the next scrub, HBase's procedure never ended, and the table could not be dropped for its reload.
- **Cause.** No region opens without the table's descriptor. By reading, an alter in that time is worse: it writes the descriptor again, whose absence is the scrub's only evidence.
- **Fix.** The applier checks the directory before it enables or alters a table. Its step fails with that cause until the next scrub has the table loaded again.
- **Cost.** One call to the NameNode for each such operation.
- **Not covered.** A loss between that check and the opening of the regions.
- **Test.** `BlockedDdlCases.tableWhoseDirectoryIsLostBeforeItsDdlIsLoadedAgain`.
