# A fenced site acknowledged writes of `processRowsWithLocks`

- **Found by:** an independent tester (a model).
- **Symptom:** After a promotion with the loss `none`, a coprocessor wrote a row at the source.
- **Cause:** The fence and the site's role were checked in `preBatchMutate`. On this path HBase calls only `preWALAppend`.
- **Fix:** That hook checks each edit that no batch has admitted. No hook follows such a write, so a drain counts it as running until its call is answered or its thread has left the method.
- **An empty edit:** such a processor calls no write hook, so its write was neither fenced nor logged. HBase counts its mutations just before it applies them, so `ProcessorWriteCounter` replaces the region's counter, and checks the fence and the role there. If no WAL append follows, the table gets a gap before the method returns. The cells are out of reach, so they cannot be logged. The hooks of a region's operations alone cannot tell a writing processor from a reading one, which would get false gaps.
- **Remains:** a processor whose edit differs from its mutations. HBase's own recovery and replication are wrong for it too.
- **Cost:** One thread-local variable, and a walk of three stack frames, for each batch.
- **Test:** `WriteFencesTest.drainWaitsForARowProcessorUntilItReturnsAndRefusesTheNext`, and `RowProcessorFenceTest` and `UnloggedProcessorTest` on a real region.
