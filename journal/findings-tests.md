# The tests of the faults that users of 0.2.0 found

Each fault should have a test that fails without its fix, but few such failures had been recorded. The
last column names the change with which this test was seen to fail. Several independent changes were
made at once, and each failure was matched to its assertion. "Not checked" marks a cluster test that was not run
without its fix.

## Wrong data with a healthy status

| case | tests | seen to fail |
| --- | --- | --- |
| Phoenix's index cell hides later entries | `WalFileReaderTest.returnsExactlyTheEntriesBelowEachLimit`, `truncatedFileIsDamagedOnlyBelowItsSyncedLength`; `CaptureCompletenessIT.editsWithCellsThatAreNotDataAreCaptured` | the unit tests, without skipping index cells and without the check of the synced length |
| An edit begins with a `METAFAMILY` cell | `CaptureCompletenessIT.editsWithCellsThatAreNotDataAreCaptured` | not checked |
| An older spool skips WALs | `SpoolContinuityTest`; `WalChainTest.missingLinkIsALossUnlessItPrecedesCapture`; `CaptureCompletenessIT.olderSpoolIsAGapAlsoIfItsWriterIsDead` | the unit tests, without the comparison of counters and of links |
| A disproved chain stays complete | `SuspectsTest`; `MonitoringIT.fullThatDisprovesTheChainWithdrawsItsCutsRepairsTheStandbyAfterAReleaseAndAlerts` | the unit test, with chains that ignore disproofs |
| A loaded cell has the greatest timestamp | `StandbyApplierIT.greatestTimestampIsKept` | not checked |
| A file expires across a promoted copy's cut | `CutPinTest.removalThatStallsAcrossTheSchedulingLosesTheCut` | without the ledger of files |

## Harm to clusters and tenants

| case | tests | seen to fail |
| --- | --- | --- |
| A missing method aborts a RegionServer | `HookSafetyTest.missingSymbolDeactivatesThePlugin`, `noRegionHookThrowsAnError` | the first, without the linkage check |
| A coprocessor's jar is on the lost source | `SourceRepairIT.remoteSiteServesTheTenantAfterARestartWithoutTheSource` | not checked |
| A namespace has more tables than its quota | the same, and `failbackRebuildsAnEmptySource` | not checked |
| The remote site lacks a server group | the same two | not checked |
| A loaded cell has 11 MiB | `StandbyApplierIT.cellsBeyondTheLimitsOfAPutArrive` | not checked |
| A restore goes into another tenant | `SourceRepairIT.restoreIntoAnotherTenantNeedsAFlag` | not checked |
| An excluded namespace gets the hooks | `CaptureCompletenessIT.excludedNamespaceRunsStockHBaseUntilItIsIncluded` | not checked |

## Stalls

| case | tests | seen to fail |
| --- | --- | --- |
| An offline region blocks the cleaner and other fulls | `FullQueueTest.baselineWhoseSnapshotsFailAdmitsTheFullsBehindIt`; `SnapshotPinIT.offlineRegionsAreNamedAndBlockNeitherTheCleanerNorOtherFulls` | the unit test, with blocked fulls counted for admission |
| A paused server commits into an older repository | `CommitLogTest.commitOfAWriterPausedAcrossARollbackIsSuperseded` | without superseding stray commits |
| A repository is emptied under a server | `EncryptedObjectStoreTest.runningProcessStoresItsKeyAgainInAnEmptiedRepository`; `ExpiryIT.repositoryThatIsEmptiedUnderARunningAndAPausedServerIsFilledAgain` | the unit test, without storing the key again |
| Capture falls behind under a small cap | `BacklogWorkTest.slowPassesCatchUpUnderASmallCap` | without both [changes](capture-small-cap.md); it passes if only the threshold is reverted |
| An emptied spool needs a restart and changes ids | `CaptureCompletenessIT.emptiedSpoolHealsAndTenantsKeepTheirBackups` | not checked |
| A failback of 120 MB at 40 Mbps to an empty source never ends, and its table splits | `FullSimulationTest.fullOfTheSourceKeepsItsSnapshotsWhileItsNameMeansAPromotedCopy`; `FailoverDeadlinesTest`; `SourceRepairIT.failbackOverASlowLinkEndsAlthoughItsTableSplits` (new) | the first, with the lookup by name |
| A rollback revives restore jobs | `RestoreJobIT.jobThatARollbackRevivesEndsAtOnce` | not checked |
| The repository has a stray directory | `ControlsTest.strayNamesInTheRepositoryAreNoTenants` | with strict parsing |
| A hold stops collection and promotion | `ControlsTest.holdKeepsEveryCutButNotTheInputsOfCompaction` | without deletions during a hold |
| No drill ever starts | `DrillScheduleTest` | with the date of the oldest backup |
| A WAL read retries a silent host | `PluginFaultIT.readGivesUpADataNodeThatAcceptsNoConnection`; `WalSourceIT.laterReadsTryASilentDataNodeLast` (new) | the second, without the ordering of replicas |

## Untrue status

| case | tests | seen to fail |
| --- | --- | --- |
| A dead standby is healthy | `StatusMergerTest.standbyThatIsNotCurrentFailsTheCheckAndHasALag` | if only a stalled standby counts |
| `events` succeeds without one site | `SourceRepairIT.eventsFailsWithoutTheSourcesEvents` (new) | not checked |
| Repeated events displace breaches | `EventMergerTest.repeatsOfOneTypeDisplaceNoEventOfAnother`; `CappedSpoolTest.lossThatCaptureFindsInPiecesIsOneGapUntilItPassesTheAdmission` | the first, if the oldest event is dropped |
| A queued tenant is stalled | `StatusMergerTest.queuedTenantIsCatchingUpOnlyWhileLogArrives` | without the rule for queued log |
| A slow link is no problem, and `plan` ignores it | `LinkStatusTest.aLinkFarBelowItsBandwidthIsAProblemWhileTheBacklogGrows`; `CapacityPlanTest.timesUseTheMeasuredCapacityOnlyIfTheLinkWasTheLimit` | both, if the measured rate is ignored |
| A baseline's progress and order are wrong | `FullQueueTest` | with progress against compressed sizes, and in order of start |
| A namespace created after a promotion has no backups | `SourceRepairIT.namespaceCreatedAfterAPromotionIsProtected` | not checked |
| A tenant outside its target is listed late | `StatusMergerTest.tenantOutsideItsTargetPrecedesThoseInWorseStatesInsideTheirs` | sorted by state |
