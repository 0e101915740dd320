# One lost checkpoint or commit made a catalog unreadable, and `verify` accepted a missing catalog

- **Found by** a developer (a model), with a test that damages each object in turn. The second was a tester's lead.
- **Symptom.** After the server's restart, no backup of the tenant restored. With the whole catalog deleted, `verify` printed `ok` for 0 objects, and its pin started a new catalog.
- **Cause.** Only the newest commit had a second object; the others were repaired from a server's memory. `verify` checked only what the catalog named.
- **Fix.** A catalog now keeps the [copies of a group log](bug-lost-group-commit-loses-confirmed-cut.md). `verify` reports stored fulls that precede all which the catalog records, since an interrupted copy leaves newer ones, and commits nothing to an empty catalog.
- **Cost.** A commit was copied already; the copy is now deleted with it instead of by its successor. Each checkpoint is written twice, and a catalog takes half more space.
- **A regression,** found by an independent tester (a model): the copy hid a damaged object from `verify` and the hourly check, which no longer wrote it again. They now read both objects, which doubles their reads.
- **Not covered.** A checkpoint from an earlier release, or from `repository copy`, has no copy until the next one.
- **Still open: a part of a segment has one object.** `verify` names its loss, and the cuts from it to the next full are lost. A copy would double the log, which is most of a repository. Parity would have to follow every fold, compaction and expiry, and would leave the newest parts without protection unless the packs stayed until then. Neither was built. `LostObjectTest` has the expected failure.
- **Tests.** `DamagedObjectTest`, `CachedObjectRepairTest.missingCatalogIsReportedAndNotStartedAgain`.
