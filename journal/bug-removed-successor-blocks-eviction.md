# Removing a recreated namespace stopped eviction

- **Found by** an independent tester (a model).
- **Symptom.** During an outage, a namespace with a large backlog was dropped, created again and removed. The command said that the backlog was discarded, but it stayed. The cap selected that tenant and freed nothing, so other tenants lost their log.
- **Cause.** The eviction of a removed or excluded tenant took the removal's cause, which [spares a predecessor's log](bug-eviction-discards-predecessors-log.md).
- **Fix.** The predecessors' log is evicted with the cause of the breach or the corruption. The command counts only the bytes that it discards.
- **Cost.** None.
- **Test.** `PredecessorLogTest.lossEvictsThePredecessorOfAnUnprotectedTenant`.
- **The tester's script:** passes.
