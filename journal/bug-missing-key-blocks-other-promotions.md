# One tenant's missing key stopped the other tenants' promotions, holds and backups

- **Found by** independent testers (models), by reading and then on a cluster. The cases are `missing-key-blocks-other-promotions`, `missing-key-stops-backups-of-promoted-tenants` and `promote-all-stops-at-one-failing-tenant`.
- **Symptom.** With `keys/ID` of one tenant gone, no drain ended, no promoted tenant got a backup, and `hold --all` held nobody, so expiry went on. `promote --all` never requested the tenants after one that kept failing.
- **Cause.** Loops over all tenants caught only `CorruptObjectException`. A missing key is a plain `IOException`, and a lost HDFS block an `UnreadableObjectException`. The commands cancelled their other requests at the first status 503, and began again in the same order.
- **Fix.** `TenantLoops` has the two loops. `readEach` skips a tenant that it cannot read, and `runEach` throws only after the last tenant. Unknown is never taken for "no": an unreadable catalog keeps its namespace in the remote capture, and keeps every overflow log. A hold of an unreadable tenant is recorded outside the repository, and takes effect when the catalog returns; the command fails and names it. A release leaves that tenant's hold.
- **Cost.** None while all catalogs are readable.
- **Not covered.** A catalog whose read hangs, instead of failing, still delays these loops by the storage's timeout.
- **Tests.** `UnreadableTenantTest`, `RemoteSelectionTest.catalogWithoutItsKeyIsExpectedAndHidesNoOther`, `AllTenantsCommandTest`, `TenantIsolationIT.tenantWithoutItsKeyBlocksNoOperationOfABystander`.
