# Under `NEW_VERSION_BEHAVIOR`, a running revert overwrote acknowledged puts

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Six of about 8,000 concurrent puts were hidden by a restored value one millisecond above them, without a conflict.
- **Cause.** A row's visible and stored cells are two reads. A put between them was no later write, but the restored version was placed above every stored put.
- **Fix.** A third read, of the keys, precedes both. A put that it lacks counts as arriving after the reads, and wins by its timestamp.
  A first fix recognized such a put by a timestamp after the range; a second tester (a model) broke it with clients' own timestamps.
- **Cost.** One more scan of each batch's keys, in tables with such a family.
- **Test.** `CurrentRowsTest`.
