# After a failback to a rebuilt source, a new namespace inherited a dropped tenant's id

- **Found by** the [release audit](audit-release.md), by reading the cause of [another bug](bug-fence-logged-as-tenant-property.md). It was then shown on a cluster for a promoted and for a switched tenant. A namespace that a client had created got a new id.
- **Symptom.** The namespace was dropped and created again. It kept the tenant id, to which the backups and tokens belong, and `status` asked for a promotion, because the drop had removed the site's record.
- **Cause.** The master journals a drop only for a namespace that its journal lists. At a rebuilt source the applier creates the namespace as a standby, and a standby's hooks were skipped. Only the master's next start listed it.
- **Fix.** The hook of a creation lists a standby too, without a record. Journaling every drop instead would let a late hook end the successor.
- **Test.** `MasterJournalTest.standbyHasNoDefinitionButItsDropAsAPrimaryIsRecorded` covers the journal. No automated test covers the hook; the audit's history passed with the fix.
