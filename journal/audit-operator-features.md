# Test of the copy, the history, the export and stored bytes, from the manual

The tester wrote none of the four, and followed `docs/copy.md`, `history.md`, `export.md` and `monitoring.md` on a dev cluster with two servers, at commit 6d3a7952.
Every comparison is of the count and a hash of all visible versions, read with the stock client.

| tenant | content |
| --- | --- |
| small | 396 cells with binary keys and values, deletes, and the empty qualifier. Its families have three versions, MOB, `KEEP_DELETED_CELLS`, and `NEW_VERSION_BEHAVIOR` with a TTL. A second table is empty. |
| switched | The same, written before and after a switchover to the remote site |
| large | 1.5 million cells in two tables: 424 MB, and 155 MB in the repository |

## Results

| step | result |
| --- | --- |
| `history` of a row with three puts and a delete | All four, in order, for both sizes. A restore to the third one's `restore_time` has the second value. |
| `export` as JSON lines, parsed with `Bytes.toBytesBinary` | Equal to the source, for both sizes |
| `export` as HFiles, loaded into an HBase without Tallow | Equal to the source for the small tenant, and for the large one's table of 292 MB. Its other table did not load; see the first finding. |
| Stored bytes against `hdfs dfs -du` of `log/` and `fulls/` | 109.1 kB against 109.4; 155 MB against 165. The copy, which omits unreferenced objects, takes 156 MB. |
| `repository copy` under writes, and again after them | Every tenant is copied. |
| The repository is deleted, and the copy runs again | It is refused, and the copy is unchanged. |
| Servers start on a copy of the copy | `verify` passes, and all three tenants restore equal to the source at an earlier time. |
| A write after the last copy | Its tenant alone gets `repository_loss` with the right range, and a re-baseline. Its next restore equals the source. |
| An unknown table or tenant, a directory that is not empty, `s3://`, a relative path, a copy into its source | Each is refused with its cause. |

## Findings

| finding | fix |
| --- | --- |
| The manual's bulk load failed: a table of 120 MB has 75 files, and HBase refuses over 32 for one region. | The manual creates the table with its split keys, and raises that limit. Split keys alone would not do for large regions. **The corrected steps were checked against HBase's source, and not run.** |
| A restore from the copy had no clock uncertainty, for a cut in idle log that was not yet folded. | The reader of unfolded log keeps that error, as a fold does. `GroupLogTest.unfoldedLogKeepsTheClockErrorOfIdleFrames` |
| `history` calls the time before a tenant's protection a gap. | The manual says so. |
| At a rebuilt remote site, a tenant that has ever switched over has a fenced standby. The runbook said that standbys reload by themselves. Seen when [format 5's repository](released-fixture.md) was opened. | The runbook has the rejoin. That step was not run. |
| `verify` printed a missing pack once for each of its runs. | It prints it once. `ParityTest.twoLostMembersOfAGroupLeaveTheFullsFailed` |

## Times

Whole commands, in seconds, on 32 cores at a **load average of 250 to 350**, where `status` took 2.4 to 2.8 s. They show no step that is out of proportion, and nothing more.
[Performance](../docs/performance.md#copy-history-and-export) keeps the figures of an idle machine, with a tenant ten times as large.

| command | runs | small | large |
| --- | --- | --- | --- |
| `history` | 3 | 1.9 to 2.7 | 2.6 to 2.9 |
| `export` as HFiles to HDFS | 3 | 3.8 to 5.8 | 13.1 to 15.1 |
| `export` as JSON lines to a directory | 3 | 3.0 to 4.0 | 9.8 to 12.9 |
| `report`, with stored bytes | 1 | 1.6 | 2.1 |
| `restore` from the copy | 1 | 19 | 61 |

The copy cannot select a tenant. The first copy of all 156 MB took 16 to 19 s in three runs, 46 s for 91 MB beside writes of up to 15 MB/s, and one with nothing new 15 s.

## Not tested

S3, `--as-of` and Object Lock; `--accept-loss`; a copy by a user who can only read; the dashboard's search and the metric; an export of an encrypted family, or through a server's death; a history of many days.
