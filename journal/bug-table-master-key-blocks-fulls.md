# A table with its own master key stopped its tenant's fulls

- **Found by:** an independent tester (a model).
- **Symptom:** With `ENCRYPTION` and the attribute `hbase.crypto.master.key.name`, every full stayed queued with "Problem reading HFile Trailer".
- **Cause:** Agents unwrapped the files' keys with the site's master key. By reading, a restore to the source would also have set the attribute again over files that are encrypted under the site's key, so that no region could open.
- **Fix:** `CodecOptions` takes the names of master keys from the descriptor, and, after a second tester's find, its key store. It takes no provider class, which would run in the agent. Copies at both sites suspend `hbase.crypto.*`. A restore and a promotion warn of that; a failback does not.
- **Cost:** After a restore to the source or a failback, such a table is encrypted under the site's master key until its owner changes that.
- **Test:** `CodecOptionsTest`. The table `own_key` of `SourceBoundTenant`, in every step of `SourceRepairIT`. It was not run without the fix; the tester's script showed the first half.
