# An outage of the repository sends no alert

**Open.** Found by an independent tester (a model). While S3 answered 503 and the servers ran, no backup advanced, and neither site's webhook sent an alert.

**Cause.** `TenantShipper.recordEnd` only logs a failed shipment, and `AlertSource.Source` has no condition on the age of unconfirmed log. The remote site's notifier needs the repository.

**Test.** `AlertSourceTest.sourceAlertsWhenNoLogIsConfirmedWhileTheLinkIsUp` is expected to fail. It covers the missing condition at the source.
