# Review of the checks that changed with format 6

An independent reviewer (a model) read the diff of every modified or deleted test, simulation, checker and fixture from 86d1aa0c to bba3d331. It wrote none of those changes, and ran no test. Most new tests were not read.
Nothing under `tallow-tests/src/test/released`, `tools/` or `.ci/` changed, nor did a pom. No existing seed, seed count or timeout changed.

## Checks that became weaker

| check | change | state at bba3d331 |
| --- | --- | --- |
| `PowerLossIT`, with hsync | It waits for the tenant's marker before the crash, so nothing covered a crash after the first overriding write. | Restored by `UnsyncedWritesTest`, which requires `FSYNC_WAL` until the marker exists. No cluster test shows that sync. |
| `DataNodeMonitorTest` | The tests with two DataNodes got a replication factor of 1, which hid [a regression](bug-silent-datanode-of-two-stops-recovery-points.md). | Restored: the product is fixed, and the blocked write also runs with a factor of 2. There, the data transfer port must be silent too. |
| `PrimaryChecks`, `FullHasOneSite` | A restarted full got its site up to four ticks late. | Restored: the check also follows each step of a coordinator. |
| `SimulatedOperator` | After seed 35 failed, it released any kept standby once both stores were replaced. | Narrowed to [the one false alarm](bug-older-copy-overwrites-newer-standby.md). That still exempts a standby from catching up by itself, by design, and the README says so. |
| `SwitchoverCase` | The forced promotion runs with the link down and an unsent row, and has more assertions. | A harder fault, but it replaced the case with the link up. `FencedErasureCase` has that only towards the source, and without rows. A second promotion would restore it. |
| `CloneRestoreIT` | It sets `restore.clones`, so it still clones. The remote site now has quotas enabled. | The assertions are the same, but no cluster test clones without quotas, which is HBase's default. The test of the region limit needs its own cluster to restore that. |

## Other changed checks

| check | change | judgement |
| --- | --- | --- |
| `MonitoringIT` | The standby must keep its 4 rows after a mismatch, and has 14 only after a release. | Follows a deliberate change. |
| `LateDeletionTest` | The stopped erasure must also fail. | Stricter. |
| `SharedFailoverProxyProviderTest` | The 5 s are asserted on the proxy's connection, and the configuration must keep 120 s. | Follows a deliberate change, with the same limit. |
| `GroupLogTest`, `GroupLogFaultTest`, `PackDamage` | They delete a pack's copy before they damage the pack. A commit has one more `create`. | As strict. The simulation never damages only one of the two; `LostObjectTest` does. |
| The expected failure for a lost frame, in `GroupLogFaultTest` | Replaced by `LostObjectTest.framesSurviveAMissingPack`. | Stricter: the frame is not sent again. |
| The expected failure for an unsent log, in `SiteLogTest` | Replaced by tests in `ForcedPromotionTest` and `SwitchoverCase`. | Follows the design, which stores that log beside the tenant's. They also require a restore. |
| `SpoolSwapScenarioTest` | One of two new cases became an expected failure. | Its timing and assertion are unchanged. [The bug](bug-emptied-spool-ends-unseen-pause.md) is open, and in the README. |
| `SnapshotClonerTest` | It sets `restore.clones`. | As strict. No other test reached the threshold for cloning; a benchmark with a table of 1 GB now needs that setting to clone. |
| `RecordWriterTest`, `GroupChecks`, `RestoreFaultTest`, `RepositoryCopierTest`, `StandbyFileCases`, `TimelineViewTest`, `CompletedStepTest` | An expected failure must pass; more cases, faults or assertions. | Stricter. |
| `ThrottledCopyIT` | Two more snapshots, and compacted files are archived every second. | As strict. |
| `PrimarySiteModel` | The new check of a standby always succeeds. | As strict, but the simulation injects no fault into that call. |
| `InMemoryFlushSuspensionTest`, `SiteLogTestBase`, `StandbyProtectionTestBase` and the others | Moved set-up, new stubs and arguments. | No assertion changed. |

## From 43b28150 to 0feb218a

An independent reviewer (a model), who wrote none of these changes, read the diff of the modified tests, simulations and tools, and most new tests. It ran no cluster test.
No test was deleted, and no seed, seed count or recovery time of an existing simulation changed.

| check | change | judgement |
| --- | --- | --- |
| `GroupLogFaultTest.packWriteThatHangs…` | No longer expected to fail. | **It no longer shows the cause.** Its fixture writes packs in the calling thread, before the commit lock. A server awaits a pack of up to 8 MiB under that lock, so [only a hedge ends the stall](bug-hung-group-commit.md). `OverlappingCommitTest` now has that case as an expected failure, which passes if the wait precedes the lock. |
| `SiteRecordRecoveryTest.standbyAtTheSourceExtendsNoChainWhile…` | No longer expected to fail. | **It covers only a catalog that has a record.** Without one, [the bug remains](bug-standby-is-backed-up-while-recovery-waits.md). The expected failure `lostTermIsFound…` passes only the remote site's empty state, so no fix can make it pass unchanged. |
| `ReloadGuardTest`, `StandbyProtectionTest` | The clock advances 31 s before a promotion. | Weaker, and restored: the applier also runs during the wait, and must keep the copy. |
| `SwitchoverRollbackTest.newPrimaryThatLoses…` | The rollback restarts the master. | A valid model, as in the simulation. It fails without the comparison of start times. Its assertion is no longer conditional. |
| The shipper's longest backoff | 8 s instead of 16, [after seed 36 failed](speed-passes.md). | It shortens a real delay, but was chosen for that seed. At 0ddb8fb2 the seed also passes with 16 s, so it no longer guards the value. Seed 384, which CI does not run, still fails with a `corruption` gap. |
| `CloneRestoreIT`, in 2e1dbab4 | It excludes the namespace `limited`. | As strict. That is only a restore's target, which a promotion would adopt as documented. |
| `HeldBatchTest` | Two tests of lost WALs make the holder unreachable. | As strict: a replay now needs that. A reachable holder has its own tests. |
| `ShardSpaceTest` | The wait follows two lost fences. | Follows a deliberate change, with the same 10 s. `ShardHandoverTest` has the single one. |
| `GroupLogTest` | A pack's copy is a `createUnique`. | As strict, with as many calls. |
| `SlowdownDetectorTest` | Its thresholds follow the product's. | An agent at two thirds of the speed, and a server at a third, now keep their work. |
| The link's tests, `CopiedSyncPointTest`, `SpoolSwapScenarioTest`, `SwitchoverCase` and the others | More cases; expected failures must pass. | As strict or stricter. |
| The simulations | More faults and invariants. | Stricter, but new draws give old seeds other histories. They never wait in `CommitQueue`, and write packs in the calling thread. The fault-free cases of `SlowAgentSimulationTest` raise `log.cap`. |
| `CaptureBenchmark`, `bench link` | Six agents, a warm-up, no backlog and a cap of 10 TB; a network namespace for each agent. | Their checks remain. Earlier figures are not comparable. |

## The simulation with replaced stores

An independent reviewer (a model), who did not write a300fc71, compared its [three changes](simulation-store-swap-checks.md) with the docs.

| check | change | judgement |
| --- | --- | --- |
| `BoundedRetention`, seed 384 | It accepted a `corruption` gap for a frame that was unconfirmed at the swap. | **It accepted a bug, and is restored.** The next server confirms that frame after the swap, without its pack, and the source releases it. [A confirmed frame must be restorable](../docs/internals/group-log.md). The bug is open, with an expected failure in `GroupLogFaultTest`. |
| `SimulatedOperator`, seed 942 | It releases after a repository swap if a capture loss covers the copy's time. | Kept. The old check rejected [the documented wait](../docs/runbooks.md#the-standby-keeps-its-copy): the standby may have the only copy of those writes. The scenario must lose WALs, but the gap itself is read from the product's catalog. The source can be intact, so the wait is a known issue. |
| `SimulatedOperator`, an earlier id | It releases the copy of an id that the repository lacks. | Kept. The same runbook requires that release. It needs a repository swap, and a real drop or a spool swap. After both swaps it trusts the product's message. |

## From 233454b0 to 60611db2

An independent reviewer (a model), who wrote none of these changes, read the diff of every modified test, simulation and checker, and the new tests that replace one. It ran no test.
No test file was deleted, and no pom, `.ci` file, seed or timeout changed. An expected failure that must now pass has the same assertion or more, unless it is listed here. Unchanged tests were only sampled for the effect of the new copies of commits.

| check | change | judgement |
| --- | --- | --- |
| The campaign's `EventAudit` | After seed 702 failed, it accepts [a possible power loss](bug-crash-looks-like-power-loss.md) if the campaign ended every DataNode of that WAL. | **Weaker, and wider than it needs to be.** The old check rejected a gap that the [guarantees](../docs/guarantees.md) state. The new one also accepts a DataNode that ended after the lease recovery, when the intact marker must prevent the gap. It neither requires the RegionServer's end nor bounds the gap, which then excuses refused restores. To restore that: require that end, count terminations only up to the WAL's closing, and limit the gap as for other faults. |
| `GroupLogFaultTest.lostCloseCommitCostsNoEarlierFrame` | It deletes the closing commit, but not its new copy. | **Weaker.** The commit is recreated, so the close is no longer lost. A case that also deletes the copy would restore it. |
| `CachedObjectRepairTest` | Its old cases are unchanged, and damage a checkpoint or the commits, but not their copies. | **Weaker.** A restart reads the copy, so those cases pass without a repair. A new test covers `verify`, but none the hourly repair of a catalog. The globs `*.checkpoint*` and `*.{commit,copy}` would restore them. |
| `BranchClockErrorTest` | The expected failure is replaced by `RejoinedIdentityTest.namespaceGetsNoIdFromAClock…`. | Follows [the fix](bug-server-clock-error-stops-promoted-backups.md), but is **weaker**: its stub refuses any time, and no test has a clock that is ahead. To restore it, advance the process's clock by an hour, let the stub compare its argument, and assert the id's time. |
| `SiteRecordRecoveryTest.lostTermIsFound…` | Both sites are asked, as in `PrimaryService`. | Follows the fix, and is stricter: the standby's idle log must also be revoked. |
| `MobFileCleanerTest.linkOfACloneIsValid…` | Replaced by `LinkedMobFilesTest`. | Stricter. It asserted a result of HBase that no plugin can change; the new tests read the value after two renames and the archive's cleaning. |
| `GroupLogFaultTest.frameThatIsConfirmedAfterARollbackAndATakeover…` | Moved to `RevokedFrameTest`. | Stricter: the same fault, and the assertion is no longer conditional. |
| `LostObjectTest`, `MissingGroupLogTest`, `GroupLogTest` | They select commits by suffix. A commit has one more `create`. | Follows the copies. The same commits are lost or put back, with the same results required. |
| `LateWriteTest`, `LostCommitTest` | A lost commit also loses its copy. Every commit from the checkpoint on has one, instead of only the newest. | Follows the copies, and is as strict. |
| `FrameReceiverTest.readerNeverTakesLostFrames…` | It puts the directory's marker back before the fold. | Follows the new wait for a missing directory, with the same assertions. `packsThatStayMissingBecomeAGap` has the case without the marker. |
| `ThrottledCopyIT` | A deferred space limit must be listed as `Long.MAX_VALUE` instead of absent. | Follows a documented change. The wait's limit and the final quotas are the same. |
| `PowerLossIT`, `SiteLogTest`, `RowProcessorFenceTest`, `SwitchoverCase`, `SimulatedWalSource` and the others | More cases or assertions; new stubs and arguments. | As strict or stricter. |

The three weaker unit tests have since been restored as the table says. The campaign's check is still wider than it needs to be.

`HazardIT.h7Unchecked…` made hooks throw with a stray name, which the plugin now ignores. Its new name has the right form and overflows a long. Another independent reviewer (a model) found it as strict, by reading.
