# A server that could read but not write the repository kept its tenants

- **Found by:** a developer (a model), from the known issues.
- **Symptom:** By reading, its tenants got no backups while another server could have taken them.
- **Cause:** `RepositoryMonitor` only listed a directory.
- **Fix:** Each of several servers replaces an object under `placement/` every 5 s. A server that sees another write three times without a write of its own fails its check, and leaves the group 20 s later. If the repository refuses every server's writes, none leaves.
- **Cost:** One write every 5 s for each server, unless it is the only one.
- **Test:** `WriteProbeTest`.
- **The tester's script:** there is none.
