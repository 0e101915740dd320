# DDL or a bulk load during a backlog gave its tenant a `cap_breach`

- **Found by:** an independent tester (a model), once, with a cap of 100 MB and a burst of writes during table creations. A developer (a model) found the case of a bulk load by reading.
- **Symptom:** Capture waited 60 s for the master's journal, and three tenants got a gap far below `log.cap`.
- **Cause:** A hold froze its tenant's resolved time until the entry that ended it was read. The tenant's older log filled the shard meanwhile, and a full shard reads only the most delayed stream. It reached neither the journal's newer records nor a load's marker behind the backlog.
- **Fix:** The journal, which takes no space in batches, is read to its end in every pass. A RegionServer's hold that has ended delays only barriers: the unread marker gets a time after everything that is resolved.
- **Cost:** A loss that the journal records during a backlog starts at the tenant's resolved time, which may be earlier than before.
- **Test:** `CaptureProgressTest`; two of its cases failed before. `BacklogWorkTest.aHoldEndsWhenATrailingStreamPassesItsEnd` requires the frozen time for a hold of the journal. `aRegionServersHoldDelaysBarriersUntilATrailingStreamPassesItsEnd` requires the same of the pass that barriers wait for.
