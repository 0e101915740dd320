# An older repository undid holds, releases and revocations

- **Found by:** a developer (a model), by reading.
- **Symptom:** After a return to an older copy, held backups expired, released holds returned, and revoked tokens worked at the remote site.
- **Cause:** Only the repository recorded them.
- **Fix:** Servers also record them under the remote `HBASE_ROOTDIR/.tallow`. A catalog that lacks the recorded version gets it before any read or commit. Expiry waits for a server's first listing; the standby does not. A rollback of both locations is not covered.
- **Cost:** One NameNode listing per second and server, and another while issued tokens are in use. Holds, erasure, issued tokens and a server's first expiry need the remote HDFS, also with a repository on S3.
- **Test:** `HoldsTest.olderRepositoryUndoesNeitherAHoldNorARelease`. It failed with the fix disabled. `SourceRevocationsTest` covers the record of revocations; no test replaces a running server's repository to check it.
- **The tester's script:** none.
