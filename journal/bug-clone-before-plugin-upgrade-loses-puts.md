# A clone under an older plugin lost puts

- **Found by:** an independent tester (a model).
- **Symptom:** During an upgrade, a restore cloned a standby although the remote plugin knew no clones. A stale tombstone then masked an acknowledged put.
- **Cause:** The job never checked the plugin.
- **Fix:** Before it clones, the job calls a service that only the present plugin has, on every live RegionServer. Any failure selects the repository. A RegionServer that starts later with an older plugin is not detected.
- **Cost:** One call for each RegionServer.
- **Test:** `HBaseCloneClusterTest`.
