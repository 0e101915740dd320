# A tenant that created hundreds of tables under authorization stalled every tenant

Found by an independent tester (a model).

**Symptom.** Capture stayed at one file of the master's journal.

**Cause.** Each creation journals the namespace's settings. For each such record, capture asked the master for the
grants of every table, one call each. A read took 25 files whatever the time, and was discarded after 20 s.

**Fix.** Table grants come from one scan of `hbase:acl`, and a tenant's settings are read once per sample of the
journal. A read of the journal returns its progress after 2 s, and a read of a WAL after 5 s.

**Cost.** Tallow depends on the column format of `hbase:acl`.

**Test.** `JournalReaderTest.settingsAreReadOncePerTenantAndSample` and `slowReadReturnsItsProgress`;
`TenantIsolationIT.scannedGrantsEqualThoseThatTheMasterLists`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
