# One tenant's 1,001st table invalidation gave its RegionServer's tenants a gap

Found by an independent tester (a model).

**Symptom.** Another tenant got `capture_loss` with the first one's cause, and a re-baseline.

**Cause.** A RegionServer reports all its losses in each sample. At 1,000 it replaced the list by one loss of all
tenants.

**Fix.** `ServerLosses` limits each tenant separately. At the limit it removes the oldest loss that a later one of the
same table covers. Only losses of more than 1,000 distinct tables become one loss, of their tenant.

**Cost.** A sample can hold 1,000 losses for each tenant.

**Test.** `ServerLossesTest`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
