# The gap of a lost tenant id reordered the writes after it

- **Found by** a developer (a model), with seed 1448 of 2,000 in the store-swap simulation. It was not reproduced on a cluster.
- **Symptom.** After the gap, the log had a row's write behind five later ones (P4).
- **Cause.** An emptied spool's tenant got its id back with a gap up to its newest captured entry, although a silent RegionServer held its resolved time earlier.
  A region had left that server, and its new opening lay inside the gap, so the batch collector removed it. The server's clock led by 3 s, and nothing raised the new epoch above its unread writes.
- **Fix.** The registration waits until the log is final up to its barrier, and the gap ends where the log is final.
- **Cost.** The gap is reported a few capture passes later, or once a silent server has answered or been recovered.
- **Not changed.** If the shards are under pressure, or a drop of the namespace is not final yet, the gap still reaches the newest entry, because capture could not continue otherwise. The collector [now keeps those openings](bug-gap-frees-unordered-opening.md).
- **Test.** `TenantIdentityTest.gapWaitsForTheBarrierAndEndsBeforeAnOpeningWithUnreadPredecessors`.
