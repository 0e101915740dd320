# On a full spool, a split made later region openings gaps

- **Found by:** a developer (a model), by reading.
- **Symptom:** The record of a split or merge stayed pending while the spool's quota was exhausted. The master was backlogged meanwhile, so each region that opened became a gap of its table.
- **Cause:** The record was retried like a schema change, although no row depends on it.
- **Fix:** A record of a region's boundaries is skipped if HDFS refuses it for a quota.
- **Cost:** Copies lack that boundary until the next full.
- **Test:** `MasterJournalTest.splitOnAFullSpoolLeavesNoBacklog`. It was not run on a cluster.
