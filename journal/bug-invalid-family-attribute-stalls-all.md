# One mistyped family attribute stalled every tenant

Found by an independent tester (a model).

**Symptom.** A family with `KEEP_DELETED_CELLS=yes` was added to a disabled table. No recovery point advanced, also
after the table was dropped.

**Cause.** The master accepts values that only a region parses. `JournalReader` failed to convert that record in every
pass, and the master's journal limits every tenant.

**Fix.** The schema takes the default for that value, so the table needs no gap. Copies suspend each value that HBase
cannot parse (`AttributeSyntax`), so their regions open. Any other descriptor that cannot be converted invalidates its
table; a failed call to the master is still retried.

**Cost.** The next change of that family, such as its correction, re-baselines its tenant, because the plugin cannot
compare the limits.

**Test.** `JournalReaderTest.invalidDescriptorCostsAtMostItsTable`, and
`TenantIsolationIT.attributesThatStopARegionOrItsServerAreSuspended`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
