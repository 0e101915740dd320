# A reinstall reported lost log for tenants that had been dropped or erased

- **Found by:** an independent tester (a model).
- **Symptom:** After an uninstall and a new installation, every tenant that had ever been dropped got a `capture_loss` event. The events named erased tenants again.
- **Cause:** The record of a tenant's id outlives its namespace, so that an emptied spool cannot lose the drop. Nothing outside the spool said that the drop had reached the remote site.
- **Fix:** `TenantIdentity` writes a marker under `.tallow/drops` once the queue has no id, no segment and no backfill. An emptied spool does not register such an id again. The id's own record stays, because losses and older copies of the spool need it.
- **Cost:** One marker for each dropped name, and one listing of it when an agent takes the name over. A spool that is emptied between the confirmation and the marker still reports the loss.
- **Test:** `SpoolSwapScenarioTest.emptiedSpoolReportsNoLossForATenantWhoseDropWasShipped`.
