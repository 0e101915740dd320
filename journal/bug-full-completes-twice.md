# A full completed twice under one id

- **Found by** a developer (a model), in the fault campaign.
- **Symptom.** A full was running in an older copy of the repository. After the copy replaced the repository, it took new snapshots and completed with a later cut.
- **Cause.** The copy holds no evidence that the full had completed.
- **Fix.** Each of four checks fails such a full:
  - A `repository_loss` gap fails the unstored fulls that started before its end.
  - An idle tenant loses no log, so servers also mark each tenant's last stored full under `HBASE_ROOTDIR/.tallow/fulls`. This includes a promoted copy's.
  - The markers can go back too. A second cut needs new snapshots, so the spool records which requests for snapshots were answered, and which fulls are stored before their snapshots are deleted. A server fails a full whose current request is in that record.
  - A promoted copy has no source. A server replaces each of its running fulls that is older than the server's process.
- **Cost.** Such a full fails even if it had not completed, and its successor starts over. Each server lists the markers every second, and each full adds two commits to the spool. After a server's restart, a promoted copy's running full gets a new id. If every store and every process of both sites goes back, nothing can tell.
- **Test.** `RepeatedFullTest` and `RemoteRollbackTest`. On a cluster, the fulls of an idle and of a writing tenant both failed after the swap.
