# A retirement during the creation of a tenant's key stalled that tenant

- **Found by:** an independent tester (a model).
- **Symptom:** `keys retire` ran while the PUT of a new tenant's key was slow. The tenant had no backups until the retired key was imported again.
- **Cause:** `KeyRing.electKey` wrapped the key before the PUT, and `rewrapKeys` listed the scopes before it landed.
- **Fix:** Copy 0 only proposes a key. Copy 1 elects it, under the master key that is active after copy 0 is stored. Any process completes an interrupted election. A lone copy 0 that cannot be unwrapped is replaced if the tenant has no object.
- **Cost:** A few more reads for each new tenant.
- **Test:** `EncryptedObjectStoreTest`: `tenantWhoseKeyIsCreatedDuringARetirementCanWrite`, `keyThatIsStoredAfterTheRewrapOutlastsTheRetiredKey` and `onlyAnUnusedKeyOfARetiredMasterKeyIsReplaced`.
- **The tester's script:** passes.
