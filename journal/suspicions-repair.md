# Suspicions about access, repair and reports

Those that showed have a `bug-` file. Unless a row names a run, nothing was run for it.

| suspicion | what was read | result |
| --- | --- | --- |
| A client that copies the standby's fence can write to it | `Fence.checkCaller`; `StaleTableIT` writes this way | True, and documented. The client also needs HBase's write permission. Binding a session to its user needs Kerberos, and would stop servers with different principals from sharing a session; it was not built. |
| An imported retired key becomes the newest | bug-imported-retired-key-becomes-newest.md | Already fixed |
| A seed that is imported after the baseline is never deleted | `FullCoordinator` | The next full of every table deletes it, as it did on a cluster. |
| A replaced HDFS object is recognized by a message | `HdfsObjectStore.read` | Tallow ships that Hadoop client. Another message gives an ordinary `IOException`, which records no damage. |
| An unknown version of an encrypted frame counts as corruption | `FrameCipher` | No release writes another version, so only damage causes one. |
| `plan` and the forecast are wrong by over 20% | Not examined | Unknown |
| A `to_table` of 300 characters blocks a master's worker | `HBaseRestoreTarget.checkTarget`, `NameLimits` | On a cluster, the submission got status 400 |
