# New namespaces at the remote site got no backup after an exercise

- **Found by:** an independent tester (a model).
- **Symptom:** After `switchover --all` and back, the source was lost and all tenants were promoted. A namespace that was then created at the remote site never became a tenant.
- **Cause:** `NamespaceAdopter` counted only branches. A tenant with a record runs at the remote site without one.
- **Fix:** It adopts while any tenant runs at the remote site, from the time at which that tenant moved there. A promotion that drains is a switchover, so switchovers count too.
- **Cost:** A namespace that an operator creates at the remote site during a planned stay there is fenced at the source, unless its name is excluded.
- **Test:** `CopyReconcilerTest.newNamespaceIsAdoptedWhileATenantWithARecordRunsAtTheRemoteSite`.
