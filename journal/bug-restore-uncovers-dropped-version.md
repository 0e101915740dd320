# A restore shows a version that a flush had dropped below an expiring one (open)

- **Found by:** a developer (a model), on a cluster; it was a documented limit.
- **Symptom:** With `VERSIONS=1`, a put with its own TTL replaced a value, and the table was flushed. After the expiry the source's column was empty, and a restore had the old value. An unflushed row had it on both sides. The next full was exact, and reported no `chain_mismatch`.
- **Cause:** Both rows have the same log. Only the time of the flush differs, and the log does not say what a flush drops.
- **Fix:** None. No change of the resolver can work, since equal logs need different answers. The plugin would have to log the dropped versions durably before each flush or compaction commits, and fulls and the standby would have to keep excess versions. That was not attempted.
- **Test:** `ExpiredVersionTest`, which is expected to fail.
