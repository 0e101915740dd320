# A used-up read throttle stops a promoted tenant's backups (open)

- **Found by:** an independent tester (a model), on release 0.3.0.
- **Symptom:** With a daily throttle used up, the full stayed queued for 18 minutes while writes went on (2 of 2 runs). A failback stalled once.
- **Cause, by reading:** `HBaseCutSource.sendRequest` and `HBaseReplica.reloadFences` send Gets, which HBase charges to the tenant.
- **State:** open; no fix was tried, and it has no test.
