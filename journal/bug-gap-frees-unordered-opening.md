# A gap could free a region's opening before its predecessors were read

- **Found by** a developer (a model), by reading, as the remainder of [an earlier fix](bug-lost-id-gap-reorders-writes.md). The test reproduces it; it was not run on a cluster.
- **Symptom.** After the gap, a moved region's new writes could precede its former server's writes, if that server was silent and its clock led (P4).
- **Cause.** The batch collector took the end of a tenant's log as proof that all earlier times were final. A gap can end later: that of a lost tenant id under shard pressure, or the second of two 1 ms gaps in one stall. The collector then removed the opening, and nothing raised its epoch.
- **Fix.** While a log ends with a gap, the collector waits for each opening's barrier, as the sequencer does (`OpeningBarriers`).
- **Cost.** One read of the queue for each tenant with a sealed opening. Slices after an opening inside a gap are freed two capture passes later, or after `capture.stall-timeout` if a silent server lets them fill the shard.
- **Test.** `BatchCollectorTest.openingInsideAGapStaysUntilItsPredecessorsAreRead`, whose two cases fail without the fix.
