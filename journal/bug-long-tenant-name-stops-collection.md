# A tenant name of over 241 bytes stopped that tenant's collection

- **Found by** an independent tester (a model), in the fix for [recorded retentions](bug-older-repository-loses-retention.md).
- **Symptom.** With a retention key, every collection failed with `PathComponentTooLongException`, so nothing was deleted.
- **Cause.** The tenant's id was part of the markers' root, and long components are split only below the root.
- **Fix.** The markers' directory is a name below the root. Shorter paths are unchanged.
- **Cost.** None.
- **Test.** `HoldMarkersTest`.
