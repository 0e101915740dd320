# `uninstall` made a standby at the source writable

- **Found by:** an independent tester (a model).
- **Symptom:** With the remote site as a tenant's primary, `uninstall` exited with 0. Without the plugin the source acknowledged writes, which reached no backup.
- **Cause:** The command read neither the site records nor the fences.
- **Fix:** It is refused while a namespace at the source is read-only by its record or by a promotion's fence, and the dry run says so. The ways forward are existing commands that make the source writable on purpose.
- **Rejected:** a flag that overrides the refusal. The record would still say "standby", so after a new installation the source's own writes would be unnoticed or overwritten. An offline promotion leaves a record by which returning servers fence the source and keep its data.
- **Cost:** After a promotion, `uninstall` needs one more command.
- **Test:** `SwitchoverCase.checkRemotePrimary`, `ReadOnlyNamespacesTest`.
