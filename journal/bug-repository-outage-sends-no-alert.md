# An outage of the repository sent no alert

- **Found by:** an independent tester (a model).
- **Symptom:** While S3 answered 503 and the servers ran, no backup advanced, and neither site's webhook sent an alert.
- **Cause:** The source had no condition on the age of unconfirmed log, and the remote site's notifier needs the repository.
- **Fix:** The source sends `log_unconfirmed` once a tenant's log has been queued for longer than its `policy.target` while the link is up. The remote site still sends nothing without its repository.
- **Cost:** The alert also fires while a long backlog drains.
- **Test:** `AlertSourceTest.sourceAlertsWhenNoLogIsConfirmedWhileTheLinkIsUp`.
- **The tester's script:** there is none.
