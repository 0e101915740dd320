# A failed restore dropped tables that it had published

- **Found by:** an independent tester (a model).
- **Symptom:** A server died while publishing, and one clone split. The job then refused its own table, failed, and dropped another clone with 200 acknowledged rows.
- **Cause:** A clone was recognized by its region ids, which a split replaces. The clean-up after any failure in the publishing phase dropped every recognized clone.
- **Fix:** Nothing drops a published table or its namespace; a failed job warns that they stay. Sealing adds the attribute `tallow.restore.snapshot`, which identifies the clone. Once every clone is verified, a property of the staging namespace records that, and the attribute is removed.
- **Cost:** One `modifyNamespace` per job and one `modifyTable` per table, which reopens no region. HBase has no conditional `modifyTable`, so a client's schema change in the milliseconds between the read and that call is overwritten, unless it adds or removes a family. A table with coprocessors keeps the attribute. A job that an earlier release sealed still uses region ids.
- **Test:** `PublishingIT.publishingKeepsItsTablesAfterAFailure`, `publishingRecognizesItsCloneAfterASplit`.
- **The tester's script:** passes.
