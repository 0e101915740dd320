# Under `NEW_VERSION_BEHAVIOR`, a running revert overwrote acknowledged puts

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Six of about 8,000 concurrent puts were hidden by a restored value one millisecond above them, without a conflict.
- **Cause.** A row's visible and stored cells are two reads. A put between them was no later write, but the restored version was placed above every stored put.
- **Fix.** A stored put with a timestamp after the range, which no log has, is a later write.
- **Cost.** A hidden put from before the range with such a timestamp is a counted conflict too.
- **Test.** `ColumnPlannerTest.putBetweenTheTwoReadsOfARowIsALaterWriteUnderNewVersionBehavior`.
