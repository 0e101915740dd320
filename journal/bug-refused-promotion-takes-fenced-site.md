# A promotion that was reported as refused took a fenced site

- **Found by:** the [random commands](random-commands.md).
- **Symptom:** A standby was fenced while its promotion waited, because it had been promoted offline or was ahead of the repository. The command failed and asked for `--keep-copy`, but the site became primary.
- **Cause:** The request stayed pending, and a forced request for a site that is no standby starts its term at once.
- **Fix:** Fencing a standby ends its pending promotion, unless that has `--keep-copy`.
- **Test:** `SiteRecordRecoveryTest.pendingPromotionEndsWhenItsSiteIsFenced`.
