# A bulk-loaded file with one corrupt block stalled its tenant

Found by an independent tester (a model).

**Symptom.** Sealing failed with `Could not iterate StoreFileScanner` without an end, also after the table was dropped.

**Cause.** HBase throws a plain `IOException` for an invalid block, as for a failure of HDFS, and Tallow retried both.
Conversely, it took every `EOFException` for a truncated file, although a closed connection throws one too.

**Fix.** `ScanFailures` classifies by origin. A failure to parse the trailer, or to scan a file that has opened, is
corruption unless it passed through the file system's classes. Corruption invalidates the table. A missing codec or key
fails the opening, and is retried, as is an `EOFException` of HDFS.

**Cost.** The classification reads stack traces. A damaged block index, which is read together with the codec, is still
retried.

**Test.** `BulkLoadFilesTest.damagedBlockIsReportedAsCorruption`, `damagedTrailerIsReportedAsCorruption` and
`failureOfTheFileSystemIsNoCorruption`; `SegmentBuilderTest`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
