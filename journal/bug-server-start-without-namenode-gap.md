# A RegionServer that started during a NameNode outage gave every tenant a needless gap

- **Found by** a developer (a model), in the events of the [fault campaign](faults-seed-205.md). The campaign accepted the gap, because a NameNode was dead within 30 s of it.
- **Symptom.** Every tenant got a `capture_loss`, because a server "ran without the plugin". It had the plugin, and had never held a region.
- **Cause.** The plugin wrote its start marker once, and the NameNode was down then. The server created its WAL 76 s later and was killed a second after that, before its first record.
  The same failure skipped the hook that records the lengths of the WALs that the server splits, for the life of the process.
- **Fix.** The marker is retried every 200 ms until the server has a region, and its failure skips nothing.
- **Cost.** None. A server that creates its WAL and dies within one retry of the NameNode's return still causes the gap.
- **Test.** `StartMarkerTest`.
