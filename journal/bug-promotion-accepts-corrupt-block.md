# A promotion reported no loss for a standby with a corrupt block

- **Found by** an independent tester (a model).
- **Symptom.** One byte of the only replica of a 30 MB store file was inverted. `promote` printed the loss `none`, and a scan of the new primary failed.
- **Cause.** The check before a promotion was one ordinary scrub, which reads 1 MiB of each region. The periodic scrub had no period either. It read a 10,000th of a region in each probe, but its interval grows with a server's regions, so a pass took 58 days at 1,000 regions. A region that reopened began at the start of a random file, and a disabled table's blocks were never looked up.

No check can read 10 TB before a promotion, so the fix has several parts:

| part | covers |
| --- | --- |
| Before a change of primary, tables are read completely, up to 128 MiB of a tenant. | Small tenants, exactly. A larger table is skipped, because a sample of it proves nothing. |
| The NameNode is asked about every block, now also of disabled tables. | What any reader or a DataNode's scanner has found. |
| A probe reads the share of its region that the time since the last probe has of seven days. A region that opens continues at a position that follows from the clock. | Every block of an enabled table, within a week. |

- **Tried.** Starting at a block boundary from the file's root index: that class is not accessible to a coprocessor. The rest of such a file is read as bytes instead, which HDFS verifies.
- **Rejected.** A time limit instead of 128 MiB makes the result depend on the load, and delays each large tenant for nothing.
- **Cost.** A change of primary reads up to 128 MiB at the target's RegionServers, and sends two more probes to each region, or one for a large table. The periodic scrub reads a week's share of the standby: 17 MB/s for 10 TB.
- **Not covered.** A block of a large table that went bad since the scrub last read it is found only after the promotion.
- **Tests.** `StandbyFileCases.promotionReadsEveryBlockOfASmallCopy` and `corruptBlockThatHdfsKnowsIsFoundInADisabledTable`, `StoreFileScrubberTest`.
