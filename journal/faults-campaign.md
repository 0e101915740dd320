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
| 41, on 35310bf, at a load near 250 | 216 | none |
| 42, on 1bbec3a, one round of pauses and region faults | 189 | a `capture_loss` with a writable spool |
| 31, on d2a184f | 1,038 | none |

| finding | cause | fix |
| --- | --- | --- |
| wrong rows and `chain_mismatch` | A version delete uncovers an old put, and a later flush or compaction at the source drops that put as an excess version. The log keeps it and the next full lacks it. The row of seed 23 lacked two versions after a change without a write, and was not traced further. | The plugin writes an uncovered version again, and flushes keep tombstones behind excess versions. |
| gap at a compaction's commit | The purge marker could not be appended to a closed WAL. | The region's next opening logs it. The campaign no longer accepts such a gap. |
| agent exited | It started while the NameNode was down, and start-up read the spool once. | Start-up is retried. |
| 5 s without a write | With the spool's quota exhausted, a moved region stayed offline for the hook's whole 10 s deadline. | A quota error ends the wait. The price is that a short exhaustion now costs a gap at once. |
| `cap_breach` without an outage | Held WALs could not use the cap's free space. | [A loan](cap-held-file-loan.md). |
| stalled standby | The fence needed the namespace's exclusive lock. A test that holds a region's lock reproduces it. | [A master RPC](standby-fencing.md#a-fence-without-a-procedure). |
| gap with a writable spool | A stopping RegionServer interrupted a region's opening, which counted as a missed deadline. | The wait defers interrupts. |

Wrong guess: that process faults find the most. The runs on separate machines have few of them, so
regions moved and compacted two to three times as often, and they found the wrong rows within minutes.

## The first run of seed 31

- It spent five fault-free minutes waiting for one restore, whose staging region HBase had left on a
  dead server. No WAL rolled meanwhile, so they grew to 12 MB, and the next stall of capture overran
  the 15 MB for held files. No gap followed, presumably because capture read the file before its deletion.
- A failed load now schedules HBase's crash recovery for a server that the master lists as unknown.
  Whether it listed that one so is not known. Forcing an assignment would cover more, but a paused
  caller could assign a region that is open again.
- It checked 173 of 319 backups, 55 sampled times and 72 standby scans. Seed 32, beside it, checked 248 of
  318, 81 and 127, with a peak of 67.6 MB and a longest recovery of 87 s.
- A seed does not fix the timing, so the second run need not have met the same states. The regression
  tests are the evidence for each fix.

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

## HBase's own recovery stalled

Seed 32, on 224b1b0, ended after 263 faults because no tenant became current; its 46 checks until then found no wrong
result. Thirteen source regions were offline for twelve minutes. The master had given two WAL splits to a server that was
already dead, one of them of that server's own WAL, and never repeated them. All procedure workers were idle, and no thread of the master was in the plugin.
Both splits ended within seconds after the master was killed by hand. The campaign still counts such a stall as a finding.

A second run of that seed ended after 737 faults, with 395 checks and no wrong result. One tenant's re-baseline after a
repository rollback took no snapshot. A region of its table had been stuck in `CLOSING` on a former server since before the rollback,
which is the probable cause; why HBase left it there was not traced. The rollback also revived finished restore jobs, which then
failed each second on their missing staging tables.
