# One cell of type `Maximum` gave a RegionServer's other tenants a gap

Found by an independent tester (a model).

**Symptom.** The other tenants got `capture_loss`, and the writer's new baseline never ended. A negative timestamp
caused repeated gaps.

**Cause.** HBase stores any type byte and timestamp. Capture treated a cell that it could not convert as damage of the
whole WAL, and a full failed on the same cell.

**Fix.** The plugin gives such a cell the type of a put, which is how HBase reads it, so the copy is exact. Any entry
whose key and end are intact and whose content cannot be converted is a loss of its table alone; that includes a
negative timestamp.

**Cost.** A scan returns the type `Put`. bug-bulk-load-untyped-cells.md covers untyped cells in store files.

**Test.** `InvalidEntryTest`, and `TenantIsolationIT.randomNamesAttributesAndCellsAreCopiedWithoutAGap`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
