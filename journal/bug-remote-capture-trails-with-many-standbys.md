# With many standbys, the remote capture trailed by minutes

- **Found by** an independent tester (a model), on 37 machines with 2,100 standbys. Promoted tenants had no recovery point for 14 minutes, and switchovers stayed in `preparing` for three.
- **Cause.** The capture stored every applier's cells, 4.4 GB there, only to discard them. Before each pass of a backlog, a collection read the queue and the recorded id of every excluded namespace, which took 5 to 32 s.
- **Fix.** A pass skips the cells of the namespaces that its samples exclude. It records their loss for every time that it could give those cells, so they could never be sealed. A collection reads at most 32 namespaces that have only such losses, in turn.
- **On one machine,** with 200 standbys, one promoted tenant and a backlog of 300 MB for the appliers, the remote capture stored 290 MB of batches before the fix and none after it. The promoted tenant's worst age was 15.7 s and 8.9 s. That is one run each on an overloaded host, so only the bytes are evidence; a delay of minutes did not show at this size.
- **Left.** The capture still parses the appliers' entries. The run on separate hosts was not repeated.
- **Tests.** `BacklogWorkTest.cellsOfAnExcludedNamespaceAreReplacedByItsLoss` and `BatchCollectorTest.lossesOfExcludedNamespacesCostBoundedMemoryAndCalls`.
