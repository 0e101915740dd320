# A dropped, held tenant's standby could not be promoted

- **Found by:** a developer (a model), by reading the code.
- **Symptom:** The hold kept the copy, but the promotion was refused.
- **Cause:** Every dropped tenant was refused, because its log ends by dropping all tables.
- **Fix:** `--keep-copy` promotes the copy at its sync point, and the refusal without it names that option. A release does not delete a copy whose promotion was requested. The promotion stays refused if a later namespace has the name, because it would fence that one.
- **Cost:** None.
- **Test:** `StandbyProtectionTest.heldCopyOfADroppedNamespaceIsPromotedAtItsSyncPoint` and `releaseKeepsADroppedCopyWhosePromotionWasRequested`.
