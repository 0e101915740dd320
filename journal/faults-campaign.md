# The fault campaign

## Runs and findings

One machine of 32 cores that other work kept at a load of 40 to 200, unless stated.

| seed | faults | findings |
| --- | --- | --- |
| 7 | 260 | a standby row without an uncovered version; an agent could not start with the spool full |
| 11 | 483 | a gap after a RegionServer's WAL closed during a major compaction's commit |
| 12 | 655 | the same gap; an agent exited at start; 2 wrong rows and 3 `chain_mismatch`; 5 s without a write while Tallow was down |
| 13 | one round | stopped for a newer build; none until then |
| 22, separate machines, power loss | 535 and 9 power losses | 3 wrong rows in 5 restores, 1 `chain_mismatch` |
| 23, separate machines, clock skew | 323 and 50 steps | 1 wrong row, 2 `chain_mismatch` |
| 14, with every fix below | 721 | none |
| 15, without the outage over the cap | 419 | none |
| 25 and 26, the runs on separate machines again, on the build of seed 14 | 310 and 10 power losses; 197 and 50 steps | none |
| 31, on 446037d | 815 | six `cap_breach` events from one released WAL; a standby stalled behind a stuck HBase procedure |
| 32, on 446037d, at the same time | 1,078 | none |

| finding | cause | fix |
| --- | --- | --- |
| wrong rows and `chain_mismatch` | A version delete uncovers an old put, and a later flush or compaction at the source drops that put as an excess version. The log keeps it and the next full lacks it. The row of seed 23 lacked two versions after a change without a write, and was not traced further. | The plugin writes an uncovered version again, and flushes keep tombstones behind excess versions. |
| gap at a compaction's commit | The purge marker could not be appended to a closed WAL. | The region's next opening logs it. The campaign no longer accepts such a gap. |
| agent exited | It started while the NameNode was down, and start-up read the spool once. | Start-up is retried. |
| 5 s without a write | With the spool's quota exhausted, a moved region stayed offline for the hook's whole 10 s deadline. | A quota error ends the wait. The price is that a short exhaustion now costs a gap at once. |

Wrong guess: that process faults find the most. The runs on separate machines have few of them, so
regions moved and compacted two to three times as often, and they found the wrong rows within minutes.

## Open

- Seed 31 spent five fault-free minutes waiting for one restore, whose staging region HBase had left
  on a dead server. No WAL rolled meanwhile, so they grew to 12 MB, and the next stall of capture
  overran the 15 MB for held files. The chains continued, presumably because capture read the file
  before the cleaner deleted it; a missing file always becomes a gap. Whether a restore across that
  time was judged is not known. Charging only a WAL's uncaptured bytes would understate the disk that
  it holds, so the rule was left as it is.
- The stalled standby's thread was in `modifyNamespace`, and an assignment in that tenant's namespace
  never finished after the RegionServer answered "already online". That the one waits for the other's
  namespace lock is inferred, not shown. A fence outside the namespace descriptor would avoid it.

## The harness

- One recovery took 156 s, in which no region at the remote site opened. A `ModifyNamespace` call
  held a master handler for 178 s, and region reports were answered when it ended. The likely cause
  is that namespace calls, which wait for `hbase:namespace`, had taken the handlers that the reports
  needed. With 60 handlers instead of 16 it did not recur.
- In seed 11, 45 of 166 backups were refused after a reported loss before their turn in the queue
  came. A rollback now waits a quarter of a round for the queue.
- A NameNode kill was drawn within 150 s of a 90 s round, so some runs had none. It is now 60 s.
- No object is flipped twice: a commit is stored in two copies, and both could be hit.

## Power loss

- The first attempt lost the remote site for good: the NameNode's image, written by `-format` seven
  minutes earlier, was empty. HDFS does not sync it. The hosts now run `sync` after the first start.
- With HBase's default `hflush`, a power loss of the whole source site left three WALs with 3,584
  bytes and checksum errors in every replica, and HBase could not split them. After they were deleted
  by hand, all six tenants got a `capture_loss` gap from their last recovery point, and baselines
  started. Those had not completed 50 s later, when the cluster was removed; the reason was not
  examined, and no restore was judged after it.
