# Suspicions about store files, tombstones and versions

| suspicion | what was tried | result |
| --- | --- | --- |
| `RegionCursor` has no tie-break between files | `BulkLoadFilesTest.equalKeysOfTwoFilesResolveAsInHBase` | Already fixed: bug-bulk-load-equal-keys.md |
| `Chains.planLatestTable` ignores `lacksProof` | Read `NetSegmentsTest`, which asserts that cut | Already covered |
| A `to_table` of 300 characters blocks a master's worker | Read `NameLimits` | Already fixed: bug-long-namespace-loops-remote-master.md |
| A coprocessor that writes to its own region deadlocks on `batchLock` | Read `BatchLock` and its test | Already fixed: bug-post-hook-lock-leak.md |
| An exception after the remote `preBulkLoadHFile` leaks its entries | Read `RunningWrite`, `RegionGate` and `CutPin` | Already fixed, likewise |
| A full copies a flipped byte that has valid HDFS checksums | Not rerun | HBase served the same byte, so the copy equals the source |
| A catch-up run with counters once failed without a log | Not rerun | Unknown |
| A region closes during a bulk load | A cluster test | Fixed: bug-closing-region-load-loses-key.md |
| Copies keep one of HBase's two answers | A cell's own TTL, on a cluster, and under `NEW_VERSION_BEHAVIOR` on a region. The overwrite after a delete under that attribute was not run | Fixed for distinct timestamps: bug-restore-uncovers-dropped-version.md. Open: bug-expiry-uncovers-unlogged-version.md |
| Intermediate states of a standby | Scans during a step, on a cluster. Rows over 64 MiB and time-range scans were not run | Fixed: bug-nvb-standby-briefly-lacks-version.md |
| The empty qualifier gives different answers | On a cluster, 1,000 rows with a deleted column in one file, and a family tombstone behind a put of the empty qualifier in another | The source itself has two answers: a scan of all columns returned no deleted cell, and a scan of that column 936. The restore returned none to either. Only the same files with the same blocks would give both answers. |
| Cuts during a schema change | On a cluster, `VERSIONS` went from 3 to 1, and one of two regions reopened | The source's descriptor had 1, and its regions showed 1 and 3 versions. The restore showed 1 in both. A restored table opens all regions with one descriptor, so it cannot have both the source's descriptor and its rows. |
| A restore of a long name is visible early | On a cluster, scans during the restore of 1,000 rows | Fixed: bug-long-name-restore-reads-empty.md |
| `chain_mismatch` ignores real differences | The full after the restore of bug-restore-uncovers-dropped-version.md, and `ComparisonTest`, which gives most ignored kinds a differing row | True: each is ignored. None is a wrong copy by itself, and in each a correct chain can differ from the snapshot. The exemption for versions below an expired one must stay while bug-expiry-uncovers-unlogged-version.md is open, and for log from earlier plugins. A row with an outliving version is still compared. |
| The forecast in `status` is too short | Read `CatchUpForecast` | True for a backlog whose net changes need a proof: the forecast has only the link's bytes, and the agent that computes it knows nothing of the proof. No copy or state depends on it. |
| `plan` is wrong by over 20% | Not run: the machine's load average was over 200, as in the runs that timed out | Unknown since the model's correction |
| `gap_from` is too early with the remote site unreachable | Read `EventMerger.trimEviction` | True, and documented. Only the remote site knows which idle time it received, so the source reports the wider range. |
| A dashboard whose server is paused shows old data | Read the page's tests | Already fixed: bug-dashboard-shows-old-values-as-current.md |

## The differential test

`RestoreDifferentialIT` had open scanners, several mutations in one request, a second full and one lowered limit. It now also lowers limits under
both rules, turns MOB off and on, writes the same backdated puts to a promoted copy and to a clone of the source, and continues after a failback.
It takes about 280 s. Seed 1 found the cached answer in bug-mob-disabled-with-references.md, so the test now turns MOB off in the last MOB family. Seeds 1 to 3 then passed.
