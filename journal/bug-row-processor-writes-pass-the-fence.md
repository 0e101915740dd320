# A fenced site acknowledged writes of `processRowsWithLocks`

- **Found by:** an independent tester (a model).
- **Symptom:** After a promotion with the loss `none`, a coprocessor wrote a row at the source.
- **Cause:** The fence and the site's role were checked in `preBatchMutate`. On this path HBase calls only `preWALAppend`.
- **Fix:** That hook checks each edit that no batch has admitted. No hook follows such a write, so a drain counts it as running until its call is answered or its thread has left the method.
- **Remains:** a processor that leaves its `WALEdit` empty calls no hook at all, so its write is neither fenced nor logged.
- **Cost:** One thread-local variable for each batch.
- **Test:** `WriteFencesTest.drainWaitsForARowProcessorUntilItReturnsAndRefusesTheNext`, and `RowProcessorFenceTest` on a real region.
