# A table cloned from a later term lost live tombstones

- **Found by:** an independent tester (a model).
- **Symptom:** A snapshot of a tenant in term 2 was cloned into a tenant in term 0, which then switched over. The new primary returned a put below a client's tombstone, and the standby and restores did not.
- **Cause:** A purge covers the cells up to a sequence id, which assumes that each term's ids exceed all earlier ones. The clone kept ids above 2 × 2^44, and term 1 began at 2^44. So the guard took new tombstones for purged ones, and the new primary's purges did not cover the table's earlier cells in the log.
- **Fix:** A switchover reads the drained regions' ids from `hbase:meta`, and skips term numbers until its floor exceeds them. Any other promotion starts a new baseline, so only its guard needs higher ids: clients write above the greatest recorded purge.
- **Rejected:** a floor from the term's time, which orders all tenants' terms, but would go backwards while one site has the earlier plugin. A table full at each such switchover, which costs a gap.
- **Cost:** About three round trips to the drained site, and one scan of the purges at the target, while writes are stopped. Term numbers can have holes. A reported id in the upper half of the range cancels the switchover, so that the source cannot use up the numbers.
- **Test:** `TermNumberTest`, `RoleCases.siteReportsTheSequenceIdsOfADisabledCloneFromALaterTerm`, `PromotionCases.clientsTombstoneStaysLiveAfterAPurgeWithTheIdsOfALaterTerm`.
- **A table that stays disabled:** the restore of a snapshot removes its regions' ids from `hbase:meta` until they open. For those regions, the master now reads the ids of the store files (`StoredSequenceIds`), for at most 4 s a call. A refusal would also have stopped the switchover after any ordinary restore. The test is `RoleCases.siteReportsTheSequenceIdsOfASnapshotThatWasRestoredIntoADisabledTable`.
