# A RegionServer that dies in a NameNode outage can hide a gap (open)

- **Found by** a developer (a model), by reading.
- **Symptom.** The plugin detects a loss during the outage, and its RegionServer stops before HDFS returns. No gap is reported.
- **Cause.** `RecordWriter.updateBacklogFlag` needs the same NameNode as the loss record. Without a WAL roll, no unlinked file shows the backlog either.
- **Fix.** Not attempted. The case [with a roll](bug-namenode-outage-skips-wal.md) is fixed.
- **Cost.** None.
- **Test.** `DeadServerSamplerTest.lossRecordThatAwaitsTheNameNodeIsReported`, which is expected to fail.
