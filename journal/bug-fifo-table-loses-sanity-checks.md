# A table with FIFO compaction came back without HBase's sanity checks

- **Found by** an independent tester (a model).
- **Symptom.** Reverting the table's drop added `hbase.table.sanity.checks=false`. Restores use the same code.
- **Cause.** Tallow probes a descriptor with an extra family that must fail the last check. Under a FIFO policy of the whole table, that family failed an earlier one for its lack of a TTL, so the table counted as invalid.
- **Fix.** The extra family has its own compaction policy.
- **Cost.** None.
- **Test.** `SiteProbeTest.fifoCompactionOfAWholeTableIsCheckedOnlyForItsOwnFamilies`, which runs HBase's checks.
