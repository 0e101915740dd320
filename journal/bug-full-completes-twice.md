# A full completed twice under one id

- **Found by** a developer (a model), in the fault campaign.
- **Symptom.** A full was running in an older copy of the repository. After the copy replaced the repository, it took new snapshots and completed with a later cut.
- **Cause.** The copy holds no evidence that the full had completed.
- **Fix.** A `repository_loss` gap fails the unstored fulls that started before its end. An idle tenant loses no log, so servers also mark each tenant's last stored full under `HBASE_ROOTDIR/.tallow/fulls`, and fail a full that contradicts the marker.
- **Cost.** Such a full fails even if it had not completed, and its successor starts over. Each server lists the markers every second, and no full waits for them. So a full can still complete twice if its tenant lost no log and its marker is lost too, or if it is a promoted copy's.
- **Test.** `RepeatedFullTest`. On a cluster, the fulls of an idle and of a writing tenant both failed after the swap.
