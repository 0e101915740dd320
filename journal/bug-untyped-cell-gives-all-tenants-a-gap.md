# One cell of type `Maximum` gave a RegionServer's other tenants a gap

Found by an independent tester (a model).

**Symptom.** The other tenants got `capture_loss`, and the writer's new baseline never ended. A negative timestamp
caused repeated gaps.

**Cause.** HBase stores any type byte and timestamp. Capture treated a cell that it could not convert as damage of the
whole WAL, and a full failed on the same cell.

**Fix.** The plugin gives such a cell the type of a put, which is how HBase reads it, so the copy is exact. Any entry
whose key and end are intact and whose content cannot be converted is a loss of its table alone; that includes a
negative timestamp. Fulls and bulk loads read an untyped cell as a put.

**Cost.** A scan returns the type `Put`. An untyped cell that was bulk-loaded, or stored without the plugin, sorts
before other cells of its timestamp at the source only: a later put or delete at exactly that timestamp replaces it in
copies, and not at the source.

**Test.** `InvalidEntryTest`, and `TenantIsolationIT.randomNamesAttributesAndCellsAreCopiedWithoutAGap`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
