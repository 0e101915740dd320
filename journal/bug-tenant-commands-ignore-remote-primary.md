# `tenant pause`, `rebaseline` and `remove` reported an effect that they did not have

- **Found by:** a developer (a model), by reading.
- **Symptom:** For a tenant that ran at the remote site, each printed success, and its backups went on unchanged.
- **Cause:** They change the source's queue. There, a pause blocked the failback, and the other two discarded a deposed source's unsent writes.
- **Fix:** The agent refuses them while a role or a promotion's fence makes the namespace read-only. `resume` stays, because a failback needs it. Routing them to the remote spool was not tried: the mode would have to move with every change of primary.
- **Cost:** Such a tenant cannot be paused. A source that has not been fenced yet still accepts the commands.
- **Test:** `SwitchoverCase.checkRemotePrimary`.
