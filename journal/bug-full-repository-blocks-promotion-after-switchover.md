# A full repository blocked the promotion of a tenant that had switched over

- **Found by:** an independent tester (a model).
- **Symptom:** With the repository's quota exhausted, `promote` retried until its timeout, also with `--keep-copy`.
- **Cause:** Only a [first promotion](bug-full-repository-refuses-promotions.md) used the overflow log, which held only the standby's state. A tenant with a record also commits its request, its term and a gap.
- **Fix:** The overflow log holds the controls too, and the coordinator, the drain and the removal of fences run on it. It omits the gap. Once there is space, one commit starts a further forced term at the log's end, with the same bound. The deposed site's log may arrive first, so the cuts in between restore only by id. A switchover or rejoin is refused until then.
- **Rejected:** Committing the overflow's own term: its boundary is in the sites' records, and the log may have passed it. Revoking that log: it has the deposed site's unsent writes, and a fold can merge it with earlier frames. Leaving the term to the recovery of an older repository: that loses the bound, and reports a false `repository_loss`.
- **Cost:** The regions reopen a second time. Promoting the drained site of an interrupted switchover also costs a baseline and a rejoin. For up to 15 s after space returns, the deposed site's cuts are listed.
- **Test:** `OverflowTermsTest`, `FullRepositoryPromotionTest`, `CommandSimulationTest`. The simulation showed that the first version left a site read-only that was promoted back while the repository was still full.
