# A clone during a long full stopped the tenant's recovery point

- **Found by:** an independent tester (a model).
- **Symptom:** After a snapshot was cloned during a full, the recovery point stayed before the clone until that full ended.
- **Cause:** A catalog allowed one running full, so no table full started.
- **Fix:** A table full runs beside a full of every table, and extends the chain that is live. When the long full completes, its own chain needs a table full too, which reuses the first one's chunks. Until then the older chain takes the incrementals and cannot expire.
- **Cost:** The source reads the table twice. A catalog of format 4 can have two running fulls.
- **Test:** `TableGapTest.tableFullDoesNotWaitForARunningFull`, which failed before; `olderChainKeepsTheRecoveryPointUntilTheNewAnchorHasItsTableFull`; `ConcurrentTableFullTest`.
- **The tester's script:** passes (one run). The table full took 25 s, so the script's target of 20 s was missed for 6 s.
