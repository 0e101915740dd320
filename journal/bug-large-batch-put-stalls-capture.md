# One batch put of 40 MB stopped the capture of its RegionServer

- **Found by** an independent tester (a model), on a running cluster without a fault.
- **Symptom.** Every tenant with a region on that server stalled, while the agent read the entry again and again.
- **Cause.** [An earlier fix](bug-large-batches-exhaust-agent-heap.md) limits the large entries of a pass. A read that exceeds a batch is repeated with smaller limits, and each discarded one was counted, until the last was refused. Reads of over a second escaped, so loaded machines hid it.
- **Fix.** Only the read that the pass keeps is counted.
- **Cost.** None.
- **Test.** `PassReaderTest.discardedReadsOfALargeEntryDoNotUseUpTheHeapBudget`.
