# A promotion without a restorable cut lost the tenant's quotas at both sites

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** If no chain restored the standby's sync point, as after damage to the repository, the copy was promoted without quotas. A failback then removed those of the source. If the remote cluster lacked quotas or authorization, a failback without a backup of the source removed the source's quotas or grants too.
- **Cause:** Only the repository had the settings that are not in effect on a standby.
- **Fix:** `DeferredSettings` stores them in the properties of the standby's namespace. Every promotion applies the quotas from there, and a failback takes from there what the remote cluster cannot hold.
- **Cost:** A change of a quota modifies the standby's namespace. A standby of an earlier release gets the properties with its next baseline or change of settings, and depends on the repository until then.
- **Test:** `ThrottledCopyIT.promotionWithoutARestorableCutKeepsQuotasAndGrantsForTheFailback` promotes a real namespace without settings, and checks what a failback would send. No whole failback was run with a damaged repository.
