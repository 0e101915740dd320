# After a link collapsed, each new session was reset again

- **Found by:** a developer (a model), from an intermittent failure of `LinkTransportTest.logDoesNotWaitForTheWindowOfALinkThatCollapsed`.
- **Symptom:** With `link.bandwidth` at 800 Mbps, the link fell to 2 Mbps. In 4 of 12 runs at a load near 200, a log request took 13 to 18 s instead of about 8 s. One run counted 8,274,696 bytes against the limit of 8,000,000.
- **Cause:** A new session opens 32 connections at that setting, and accepted three minimum windows for each: 2.3 MB of a retried full. The link could not deliver that within `link.timeout`, so the session was reset before the log had crossed.
- **Fix:** A session accepts only 256 KiB plus what it delivers in half of `link.timeout` at its recent rate.
- **Cost:** After an idle period, the first round trip of a burst carries at most 256 KiB per server.
- **Test:** `ServerSessionTest.aSessionOnACollapsedLinkQueuesOnlyWhatItCanDeliverWithinTheTimeout`, in simulated time. Before, 2,572,894 bytes were queued.

The socket test is unchanged. It also counts the bytes that are in the emulator when the rate falls, between 0 and 5.8 MB, so it still depends on real time.
A reviewer (a model) rejected a version without them as less strict.
