# A RegionServer that died in a NameNode outage could hide a gap

- **Found by** a developer (a model), by reading.
- **Symptom.** The plugin detected a loss during the outage, and its RegionServer stopped before HDFS returned. No gap was reported.
- **Cause.** `RecordWriter.updateBacklogFlag` needs the same NameNode as the loss record. Without a [WAL roll](bug-namenode-outage-skips-wal.md), no unlinked file showed the backlog either.
  A second loss of the same table also returned at once, so its write was acknowledged while the first record was still pending.
- **Fix.** A loss that the spool does not accept in time is synced to an open WAL (`LossMarker`), which needs no NameNode. Capture reports it when it reads a dead server's WAL. A repeated loss waits for the first.
- **Cost.** One WAL sync for each such loss, and a new marker in format 4, which HBase and older agents skip. All of a table's writes that are losses wait up to 10 s for the record, instead of only the first.
- **Test.** `DeadServerSamplerTest.lossRecordThatAwaitsTheNameNodeIsReported` and `repeatedLossWaitsUntilTheFirstIsDurable`, which fail without the fix. They now use a real region and WAL, and count the losses of the WAL too.
- **On a cluster.** With the NameNode killed, a write that a coprocessor set to `SKIP_WAL` was acknowledged after 10.5 s, and its RegionServer was killed. Its table had a gap, and another tenant had none (one run).
