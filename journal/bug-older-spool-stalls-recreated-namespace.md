# An older spool stalled a namespace that was created again

- **Found by** a developer (a model), with seed 772 of 2,000 in the store-swap simulation. It was not reproduced on a cluster.
- **Symptom.** The tenant sealed nothing after the swap and reported no gap, for as long as its agent ran.
- **Cause.** The agent had shipped a segment of the dropped id from memory, and still had that watermark. The spool records one watermark for each namespace, that of its newest id.
  So the older queue never reached the agent's position, and refused every segment that began there.
- **Fix.** If recording the watermark does not advance the queue, the agent commits it to the queue.
- **Cost.** One commit in that case.
- **Test.** `BufferedSpoolTest.queueContinuesAlthoughALaterIdHasTheRecordedWatermark`. The seed passes with the fix.
