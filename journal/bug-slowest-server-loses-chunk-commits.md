# The slowest server lost every race to commit a full's chunks

- **Found by** a [run at full size](scale-time-breakdown.md), where a full fell to 0.1 GB/s.
- **Cause.** All servers commit to the full's one log. Each commit invalidates the others' attempts, so a server whose attempt takes longer succeeds only when no other has a chunk. Its chunks then fill the agents' buffers.
- **Fix.** `CommitQueue`: a server announces its commit through the notifications, and waits up to 2 s for each earlier one. Safety still comes from the conditional commit.
- **Cost and gain.** [Change 7](speed-group-commit.md#changes). A server that dies in the queue delays the others' chunks once, by 2 s.
- **Test.** `CommitQueueTest`. The simulations run the queue without its wait.
