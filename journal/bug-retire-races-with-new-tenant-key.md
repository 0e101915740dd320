# A retirement during the creation of a tenant's key stalls that tenant

**Open.** Found by an independent tester (a model). `keys retire` ran while the PUT of a new tenant's key was slow. The tenant had no backups until the retired key was imported again.

**Cause.** `KeyRing.electKey` wraps the key before the PUT, and `rewrapKeys` lists the scopes before it lands. `loadKey` then fails on that copy, although it encrypts nothing yet.

**Test.** `EncryptedObjectStoreTest.tenantWhoseKeyIsCreatedDuringARetirementCanWrite` is expected to fail.
