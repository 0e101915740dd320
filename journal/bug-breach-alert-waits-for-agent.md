# With every agent down, a breach's webhook waits for an agent (open)

- **Found by** a developer (a model), by reading.
- **Symptom.** The master releases WALs at the cap. `status` and `events` show the breach at once, but the webhook gets `cap_breach` only after an agent has started. The remote site sends `source_silent` meanwhile.
- **Cause.** Only agents post the source's alerts, and no server can read the spool.
- **State.** No fix was built, and one is possible. With every agent down, only HBase's processes know of the breach, so the master would have to post it. Two ways to give it the webhook's secret URL were examined:
  - Agents store the URL in the spool. That puts a secret into unencrypted storage and its copies, and the master would post to a stale URL after the setting changed.
  - A new key in `hbase-site.xml` names it. The master's web UI serves that configuration, so the key must name a file on every master's host. That is a new step of installation, and existing sites would stay without the alert.

  Either way the plugin may use neither `Webhook` nor `AlertNotifier` (`ArchitectureTest`), so it needs its own client, alert format and record of deliveries, and the agent would post the alert again.
- **Test.** `CapIT.breachIsPostedWithEveryAgentDown`, which is expected to fail.
