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
| Copies keep one of HBase's two answers; the empty qualifier; intermediate states under `NEW_VERSION_BEHAVIOR`; cuts during a schema change; a region that closes during a bulk load; a partly visible restore of a long name; what `chain_mismatch` ignores | No new attempt | They remain documented limits |

## The differential test

`RestoreDifferentialIT` had open scanners, several mutations in one request, a second full and one lowered limit. It now also lowers limits under
both rules, turns MOB off and on, writes the same backdated puts to a promoted copy and to a clone of the source, and continues after a failback.
It takes about 280 s. Seed 1 found the cached answer in bug-mob-disabled-with-references.md, so the test now turns MOB off in the last MOB family. Seeds 1 to 3 then passed.
