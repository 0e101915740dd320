# Suspicions about access, repair and reports

Those that showed have a `bug-` file. Nothing was run for these.

| suspicion | what was read | result |
| --- | --- | --- |
| A client that copies the standby's fence can write to it | `Fence.checkCaller`; `StaleTableIT` writes this way | True, and documented. The client also needs HBase's write permission. Binding a session to its user needs Kerberos, and would stop servers with different principals from sharing a session; it was not built. |
| An imported retired key becomes the newest | bug-imported-retired-key-becomes-newest.md | Already fixed |
| A seed that is imported after the baseline is never deleted | `FullCoordinator` | The next full of every table deletes it. |
| A replaced HDFS object is recognized by a message | `HdfsObjectStore.read` | Tallow ships that Hadoop client. Another message gives an ordinary `IOException`, which records no damage. |
| An unknown version of an encrypted frame counts as corruption | `FrameCipher` | No release writes another version, so only damage causes one. |
| One drill starts two jobs; a revived drill fails; staging tables stay | `DrillRunner.submitRestore` | A server that pauses before its submission can start a second job. One id for both is unsafe, because the job could get one submitter's plan and the other's cut. Not fixed. |
| `healthy` appears with a sync point twice the lag limit old | `StandbyView` | True: the standby's lag is measured from the received log, which has its own limit. The sync point's age is bounded by the target. Not changed. |
| Lost backfill sets no metric | `Metrics` | True; it has an event and an alert. Not changed. |
| `plan` and the forecast are wrong by over 20% | Not examined | Unknown |
| A `to_table` of 300 characters blocks a master's worker | `HBaseRestoreTarget.checkTarget`, `NameLimits` | Refused at the submission |
