# With every agent down, a breach's webhook waits for an agent (open)

- **Found by** a developer (a model), by reading.
- **Symptom.** The master releases WALs at the cap. `status` and `events` show the breach at once, but the webhook gets `cap_breach` only after an agent has started. The remote site sends `source_silent` meanwhile.
- **Cause.** Only agents post the source's alerts, and no server can read the spool.
- **Fix.** Not attempted. The master would need the webhook's secret URL, an HTTP client and its own record of deliveries.
- **Cost.** None.
- **Test.** `CapIT.breachIsPostedWithEveryAgentDown`, which is expected to fail.
