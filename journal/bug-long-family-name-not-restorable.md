# A family name of 111 to 127 bytes made complete backups unrestorable

Found by an independent tester (a model).

**Symptom.** Restores failed and the standby stalled with `The length of family name is bigger than 127`.

**Cause.** `SiteProbe` named its extra family after the table's last one, with a suffix.

**Fix.** The probe numbers the table's families, so a fixed name sorts last. Existing backups restore.

**Cost.** None.

**Test.** `TenantIsolationIT.randomNamesAttributesAndCellsAreCopiedWithoutAGap`; each of its tables has a family of 127
bytes.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
