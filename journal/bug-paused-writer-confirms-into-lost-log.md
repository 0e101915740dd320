# A paused writer confirmed frames in a log that its tenants had left

- **Found by** a developer (a model), by reading the code.
- **Symptom.** A group log was unreadable for 10 minutes while its writer was paused. It returned, and the writer confirmed frames that no catalog referred to. Also, each process waited those 10 minutes by itself, again after a restart, and refused promotions meanwhile.
- **Cause.** That a log counts as lost was known only in each reader's memory.
- **Fix.** The reader stores the marker `lost` among the packs, and then reads the log once more. A writer looks for the marker after a commit and before its receipts, at most once a minute, so always after a long pause. Either it finds the marker, or that read finds the log. Other processes that fail to read a marked log do not wait.
- **Rejected.** A lease, after which the writer starts a new log: every outage of the link would move all tenants.
- **Cost.** One request a minute for each server.
- **Still open.** The first 10 minutes. They now need the loss of two objects, or of the whole directory.
- **Tests.** `GroupLogFaultTest.pausedWriterConfirmsNoFrameOfATailThatItsCatalogHasLeft`, `secondProcessDoesNotWaitForALogThatCountsAsLost`.
