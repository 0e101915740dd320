# A full with a lost HDFS block stayed complete

- **Found by** an auditor (a model), by reading. A developer (a model) reproduced it in a test.
- **Symptom.** When no replica of one block could be read, the scrub failed at that object in every pass and checked nothing after it. The full stayed `complete` although no restore could read it, and no new baseline started.
- **Cause.** HDFS reports a lost block and a stopped DataNode alike, so the read error was never taken for damage.
- **Fix.** A scrub that finds one object unreadable in at least ten consecutive passes over an hour records it as damaged. That fails the backups that need it and starts a baseline. If a replica returns, `tallow verify` makes them complete again.
- **Cost.** The loss of all of an object's DataNodes for an hour during a scrub causes a full. A restart of the server restarts the hour. Log, catalog and spool files are not scrubbed, and their lost blocks still need `hdfs fsck -delete`.
- **Test.** `ChunkSharingTest.objectThatStaysUnreadableForAnHourFailsItsFullUntilItReturns` and `HdfsStreamFailureTest.blockWithoutAReadableReplicaNamesItsObject`.
