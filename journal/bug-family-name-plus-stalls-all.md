# Raising the limits of a family named `c++` stalled every tenant

Found by an independent tester (a model).

**Symptom.** After `VERSIONS` of that family was raised, no recovery point advanced, and the plugin reported that it
could not write to the spool.

**Cause.** The marker of a pending raise ends with the family's name. `RecordDirectory.listNames` took every name that
ends with `+` for the directory of a long name, and failed to list below the file.

**Fix.** Only a directory continues a name. Existing markers are read as they are, so a stalled installation recovers
once its servers have the new plugin.

Any other unreadable marker of a table now costs only its tenant: the region's opening is recorded as a loss without
it, and the master's sample holds that tenant (`TenantIsolationIT.unreadableMarkerOfATableCostsOnlyItsTenant`).

**Cost.** None.

**Test.** `RecordDirectoryTest.nameThatEndsWithAPlusIsListed`, and
`TenantIsolationIT.randomNamesAttributesAndCellsAreCopiedWithoutAGap`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
