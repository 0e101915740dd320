# A command for a recreated namespace discarded its predecessor's last writes

- **Found by:** an independent tester (a model), by reading. A unit test reproduced it.
- **Symptom:** A namespace was dropped and created again while its log was unsent. `tenant rebaseline` or `tenant remove` then turned the dropped id's log into a reported gap, so its writes just before the drop were lost.
- **Cause:** All ids of a name share one queue, and an eviction replaced all of it.
- **Fix:** A command, an exclusion or a failback evicts only the current id's segments and backfills. The cap and damage still evict the whole queue.
- **Cost:** The predecessor's log stays in the spool, under the cap, until it is shipped.
- **Test:** `PredecessorLogTest`. It failed with the fix disabled.
