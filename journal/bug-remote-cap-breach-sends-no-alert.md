# A cap breach at the remote site sent no alert

- **Found by:** an independent tester (a model).
- **Symptom:** A tenant that ran at the remote site lost log at its cap while the repository was full. The webhook got nothing, even afterwards.
- **Cause:** The remote site left `cap_breach` to the source, which reads only its own spool.
- **Fix:** The servers' embedded agents alert on their spool: `cap_breach` and `time_to_cap`. Their delivery state is in that spool, so it needs no repository. The remote master also gets the webhook, for a breach with every server down.
- **Rejected:** alerting on the repository's event. It arrives only after the outage that caused the breach.
- **Cost:** With a webhook, each server publishes its queues' reports every 4 s, and the webhook's URL is also in the remote spool.
- **Test:** `AlertSourceTest.remoteSpoolAlertsOnItsBreachButNotOnAStandbysLossOfCapture`.
