# A loss of capture that only the remote site recorded sent no alert

- **Found by:** an independent tester (a model).
- **Symptom:** Missing backfill, or log that an older spool had released, gave the event `capture_loss` and no webhook.
- **Cause:** Only the source alerted on that type.
- **Fix:** The remote site alerts on it too.
- **Cost:** A loss that both sites record is one alert from each.
- **Test:** `AlertSourceTest.remoteSiteAlertsOnALossOfCaptureThatOnlyItRecorded`.
- **The tester's script:** there is none.
