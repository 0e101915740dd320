# A RegionServer reported a spool's rollback again half a minute later

- **Found by** the [fault campaign](audit-live-log.md#the-fault-campaign), which replaces the spool file by file.
- **Cause,** from reading; the run's logs were gone. The server noticed its counter 2 s into the copy, and repaired its records. The rest of the copy removed some again.
  Only the audit of the records, once a minute, or the next increment, every 30 s, could notice that.

The second loss is real, so it must not be suppressed: an agent may have read the incomplete records. But it must be reported while the first gap is open.
For a minute after a mismatch of its counter, a server now verifies the counter and the records in every sample. That costs it about five NameNode calls a sample.
A failed audit alone does not start that minute, so a record that cannot be repaired still costs one loss a minute.

`SpoolContinuityTest.recordsThatACopyRemovesAfterTheirRepairAreRepairedByTheNextSample` fails without it.
