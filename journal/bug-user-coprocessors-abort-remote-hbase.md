# One table attribute aborted every RegionServer of the remote site

Found by an independent tester (a model).

**Symptom.** A table had `hbase.coprocessor.user.region.classes` with classes that only the source has. Its standby
region aborted one remote RegionServer after the other.

**Cause.** `TableAdapter` did not count that key among those that replace the site's coprocessors, and checked only
values that are one qualified class name.

**Fix.** It suspends every `hbase.coprocessor.*.classes`. It checks each class of a list, and any value of a key that
ends with `.class` or `.classes`.

**Cost.** A restore or promotion leaves the attribute suspended, with a warning.

**Test.** `TenantIsolationIT.attributesThatStopARegionOrItsServerAreSuspended`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
