# The source reported capture losses of tenants that ran at the remote site

- **Found by:** two independent testers (models).
- **Symptom:** After a crash, the kill switch or an emptied spool at the source, a tenant whose primary was the remote site got `capture_loss` and its alert. Cuts in that range restored exactly.
- **Cause:** The source's queue records an event with each gap, also for a standby, whose log servers drop.
- **Fix:** The queue omits the event while the site record says `STANDBY`, and the plugin's unsealed losses are filtered alike. The gap itself is still shipped, so a server reports it if it ever enters the tenant's log. If the record is unreadable, the event stays. The remote site's spool already alerted on no such loss.
- **Cost:** One read of the site record for each loss.
- **Test:** `SourceReporterTest.captureLossAtATenantsStandbyIsAGapWithoutAnEvent`.
