# Unsealed schema changes count against no cap (open)

- **Found by:** a developer (a model), as the remainder of [an earlier fix](bug-ddl-log-exceeds-cap.md).
- **Symptom:** A shard's state takes 45 descriptors of 1 MB from a held tenant under a cap of 40 MB.
- **Cause:** Operations are in the master's journal and then in the shard's commit log, and only batches count as a shard's space.
- **State:** No fix was built. A limit on reads of the journal would stall every tenant and [keep holds from ending](bug-hold-during-backlog-breaches-cap.md), and would leave the bytes in the journal. A gap must replace the tenant's descriptors in both places and keep their order.
- **Test:** `CaptureProgressTest.unsealedSchemaChangesOfAHeldTenantCountAsUsedSpace`, which is expected to fail.
