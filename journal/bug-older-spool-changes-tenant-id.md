# An older spool gave a recreated namespace a new id

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The namespace lost its hold, and its backups were no longer listed under its name.
- **Cause:** The spool's copy had no id, and a journal with the drop of a predecessor. The queue took the recorded id before capture had read that drop again, and the drop ended it. In the other order, the predecessor got a greater id from the clock; a first fix covered only that order.
- **Fix:** A queue that lacks a recorded id waits for a capture barrier. If a drop was captured and the id belongs to the namespace that exists now, one commit restores the id with a gap that covers the drop.
- **Cost:** After the loss of the spool, such a tenant gets its id two capture passes later. The wait ends early if unsealed log fills a shard, since capture could not finish otherwise. A predecessor's drop that capture reaches only after that would still end the id.
- **Test:** `SpoolSwapScenarioTest.recreatedNamespaceKeepsItsIdAlthoughTheCopyHasAPredecessorWithoutOne`, in both orders. The new order failed without the fix.
- **The tester's script:** passes.
