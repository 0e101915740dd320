# Unsealed schema changes counted against no cap

- **Found by:** a developer (a model), as the remainder of [an earlier fix](bug-ddl-log-exceeds-cap.md).
- **Symptom:** A shard's state took 45 descriptors of 1 MB from a held tenant under a cap of 40 MB.
- **Cause:** Captured operations are in the shard's commit log, and only batches counted as a shard's space. A limit on reads of the journal would stall every tenant and [keep holds from ending](bug-hold-during-backlog-breaches-cap.md).
- **Fix:** Unsealed descriptors and settings get 4% of `log.cap` for their three copies, and at most 128 MiB each (`UnsealedDefinitions`). A tenant may use three quarters of what the others leave. Beyond that, a `cap_breach` gap replaces its definitions and keeps their order.
- **Cost:** A tenant whose unsealed definitions exceed 1% of `log.cap` gets that gap below the cap. [The journal](bug-unread-journal-exceeds-cap.md) still has no limit.
- **Test:** `CaptureProgressTest.unsealedSchemaChangesOfAHeldTenantStayUnderTheCap`, which fails without the fix. It replaces the expected failure, which counted operations instead of their bytes. It was not run on a cluster.
