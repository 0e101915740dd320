# Under the C locale, a directory repository omitted a tenant and stalled an idle one

Found by an independent tester (a model).

**Symptom.** `verify` and `hold --all` skipped the tenant `café`, its restore failed, and the recovery point of an idle
tenant stopped.

**Cause.** Java 17 encodes file names by the locale. `FileObjectStore` listed a garbled name and could not resolve the
right one. That unchecked exception also ended `LogReceiver.receiveIdleRanges` for every tenant.

**Fix.** Where the locale cannot represent a name, the store passes its UTF-8 bytes through a URI. An unchecked failure
of one idle tenant's check is logged like a checked one.

**Cost.** None. Processes that share a directory must not mix UTF-8 with a locale such as ISO 8859-1.

**Test.** `ObjectNameTest.namesAreTheSameUnderTheCLocale`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
