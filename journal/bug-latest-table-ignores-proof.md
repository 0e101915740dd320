# A restore of one table's latest cut was refused during a backfill

- **Found by** an independent tester (a model), by reading the code.
- **Symptom.** While a net segment lacked its proof, `restore --latest --table` was refused, although earlier cuts were restorable.
- **Cause.** `Chains.planLatestTable` took the end of the chain and ignored net segments.
- **Fix.** It uses the same windows as the tenant's recovery point, with only that table's gaps.
- **Cost.** None.
- **Test.** `NetSegmentsTest.assertEndIsNotReported`, in four cases. They failed without the fix. There is no case for a cluster.
