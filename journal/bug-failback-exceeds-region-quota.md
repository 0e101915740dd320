# A failback undid merges and exceeded the region quota

- **Found by** an independent tester (a model).
- **Symptom.** After a failback, the source had its regions from before a merge, and more than `hbase.namespace.quota.maxregions`. No row was affected.
- **Cause.** A standby does not follow merges, and a failback took the promoted copy's split keys.
- **Fix.** If those exceed the quota, each table that had fewer regions at the source's last cut gets that cut's split keys. The promoted copy itself keeps its regions.
- **Cost.** One more read of the source's last manifest and log, in that case.
- **Test.** `RegionQuotaTest`.
