# One delete of 100,000 columns blocked its region for over 30 s

Found by an independent tester (a model).

**Symptom.** The delete reached its RPC timeout, and a put to another row failed with `RegionTooBusyException`.

**Cause.** For each deleted column, `UncoveredVersions` iterated over all of the row's written cells, under the
exclusive lock.

**Fix.** It groups the written cells by column once.

**Cost.** The delete still reads each column up to four times under the lock, so its duration grows linearly with the
columns.

**Test.** `UncoveredVersionsTest.workForAWideRowGrowsLinearly`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
