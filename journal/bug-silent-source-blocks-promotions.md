# A silent source blocked other tenants' promotions

- **Found by:** an independent tester (a model).
- **Symptom:** With 20 tenants at the remote site and the source stopped, another tenant's promotion had not ended after 120 s.
- **Cause:** The appliers of the standbys at the source held all 16 permits while HBase's client retried.
- **Fix:** Each site's standbys have their own permits and their own threads for appliers, steps, jobs and scrubs (`PartitionedJob`). Tenants with a pending switchover or promotion also have their own threads, apart from the periodic checks of all others.
- **Rejected:** shorter timeouts towards the source. The wait would still grow with the tenants.
- **Cost:** `standby.threads` and `standby.load-threads` apply to each site, so a server with standbys at both can run twice as many.
- **Test:** `PartitionedJobTest`.
