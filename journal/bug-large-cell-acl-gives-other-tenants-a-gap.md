# A cell with over 32,767 bytes of tags gave other tenants a gap

- **Found by:** an independent tester (a model).
- **Symptom:** After one put with an ACL of 1,500 users, every tenant of the RegionServer got `capture_loss`.
- **Cause:** HBase writes up to 65,535 bytes of tags, and its parser reads their length as a signed number. Capture took that refusal for damage to the WAL.
- **Fix:** As for an invalid type, the parser has consumed the cell, so only its table is invalidated.
- **Cost:** That table has a reported gap. The cell is not logged, because the standby's RegionServer could not replay it from its own WAL. Without a block encoding HBase cannot read the flushed cell either, and neither can a full.
- **Test:** `InvalidEntryTest`, whose three new cases failed before.
- **The tester's script:** passes (one run).
