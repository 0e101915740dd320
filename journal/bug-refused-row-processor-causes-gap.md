# A row processor that refused its write gave its table a gap

- **Found by** an independent tester (a model), on a cluster, in [the fix for processors that log nothing](bug-row-processor-writes-pass-the-fence.md).
- **Cause.** HBase counts a processor's mutations before `preBatchMutate`, which can throw. The plugin took every count without a WAL append for an unlogged write.
- **Fix.** There is no loss if the region's write point has not moved since the count, because every applied cell needs a write number.
- **Remains.** Another client's write to that region in that interval still gives the gap. HBase has no hook that shows which thread took a number.
- **Test.** `UnloggedProcessorTest.processorThatRefusesItsWriteIsNoLoss`.
