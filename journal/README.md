# Design journal

Each entry records one decision: the problem, the options that were tried, their numbers and the choice. An entry describes the code as it was then;
the [manual](../README.md#documentation) describes the present.

[Bugs](bugs.md) lists the file of each bug, open ones first.

## The live log

- [The live log: design and plan](live-log-plan.md)
- [The group log](live-log-group-log.md)
- [Who owns a group log, and how a tenant leaves one](live-log-moves.md)
- [Folding frames, and reading them before that](live-log-folds.md)
- [Frames at the source: interval, watermarks and outages](live-log-frames.md)
- [The WAL as the buffer](live-log-passes.md)
- [Samples without NameNode calls](live-log-samples.md)
- [Paged catalogs](live-log-pages.md)
- [A standby that applies frames from memory](live-log-standby.md)
- [Upgrading to the live log under load](live-log-upgrade.md)
- [Receiving frames into the real catalog](live-log-receive.md)
- [Reports that are current and cheap](live-log-reports.md)
- [Net changes first with many uneven tenants](catch-up-uneven-tenants.md)
- [Budgets of the live log](live-log-budgets.md)
- [The live log's baseline](live-log-baseline.md)
- [The live log's results](live-log-results.md)
- [Ages through faults](failures-results.md)
- [Sampling a silent server from storage](failures-stored-samples.md)
- [Tallow's own calls during a failure](failures-timeouts.md)
- [Catalogs that a server does not own](live-log-catalog-memory.md)
- [The standby's lag](live-log-lag.md)
- [Where a frame's age arises](live-log-stages.md)
- [The peaks of the worst tenant's age](live-log-peaks.md)
- [The servers' CPU time and latency](live-log-servers.md)

## Either site as primary

- [Either site as primary: design and plan](either-site-plan.md)
- [Simulating the primary record](either-site-simulation.md)
- [A log for promoted tenants](either-site-capture.md)
- [The guard is the only path of a promotion](promotion-guard.md)
- [A rejoin is a baseline that agents load](either-site-rejoin.md)
- [A region's role is fixed when it opens](either-site-roles.md)
- [The switchover](either-site-switchover.md)
- [A switchover that fails after its drain](either-site-activation.md)
- [Where a switchover's time goes](either-site-downtime.md)

## Capture and the cap

- [Segments are contiguous by time, not by index](architecture-time-contiguity.md)
- [Held WALs borrow the segments' unused share](cap-held-file-loan.md)
- [The cap: fixed shares, and a quota ledger for segments](cap-quota-ledger.md)
- [Large tenants recovered slowly after a restart of all agents](capture-agent-restart.md)
- [A backlog that filled the shards did not drain](capture-backlog.md)
- [Commit times across servers](capture-commit-times.md)
- [Capture took missing evidence for no change](capture-completeness.md)
- [Capture's NameNode calls and parse time](capture-cost.md)
- [A dead server retired with unread entries](capture-early-retirement.md)
- [Tombstones that a flush loses](capture-lost-tombstones.md)
- [Capture with more agents, and at ten times the reference size](capture-scaling.md)
- [One tenant's log on all agents and servers](capture-shared-sealing.md)
- [The seal interval](capture-seal-interval.md)
- [A burst deadlocked a capture shard](capture-shard-deadlock.md)
- [The seeded simulation](capture-simulation.md)
- [A slow stream must still advance](capture-slow-reads.md)
- [Capture fell behind under a small cap](capture-small-cap.md)
- [Barriers behind a stream that never catches up](capture-trailing-streams.md)
- [WALs that stay open, and WALs that are truncated](capture-wal-lengths.md)

## Plugin and table changes

- [A write discards the versions that it displaces](displaced-versions.md)
- [Closing the known wrong results](plugin-exact-columns.md)
- [The plugin aborted HBase 2.6.0](plugin-linkage.md)
- [Writes during a bulk load](plugin-load-order.md)
- [What the source plugin records, and where](plugin-records.md)
- [Flushes and compactions that change a scan](plugin-version-limits.md)
- [Tables with long names](tables-long-names.md)
- [Raised limits and bulk loads without a re-baseline](tables-raised-limits.md)
- [Re-baselining one table](tables-rebaseline.md)

## Link and catch-up

- [Catch-up against its bound, the previous release and replication](catch-up-comparison.md)
- [Net changes first](catch-up-net-changes.md)
- [Encoding for the link](encoding-link-bytes.md)
- [One tenant above the link's rate, among 400](isolation-400-tenants.md)
- [One tenant, or one full, must fill the link](link-one-tenant.md)
- [Filling a link that loses packets](link-packet-loss.md)
- [Traffic towards the source](link-return-direction.md)
- [One budget and one order across agents](link-scheduling.md)
- [Ordering backlogs by target](link-target-order.md)

## Fulls

- [Fulls of millions of chunks](fulls-chunk-indexes.md)
- [Finding the differences of a full](fulls-differential.md)
- [A false mismatch for an expired tombstone](fulls-expired-tombstones.md)
- [Snapshots of tables with an offline region](fulls-offline-regions.md)
- [Comparing a full on all servers](fulls-parallel-comparison.md)
- [A first full that outlives its snapshot, and seeds](fulls-renewed-snapshots.md)
- [Sharing chunks between fulls](fulls-shared-chunks.md)
- [Streaming fulls, and the waits of a restore](fulls-streaming.md)
- [Scrubbing and repairing shared chunks](fulls-scrub-repair.md)
- [DDL and breaks while a full runs](fulls-snapshot-window.md)
- [Fulls as a base and deltas](fulls-deltas.md)
- [Tenants with many tables](fulls-many-tables.md)

## Catalog, storage and formats

- [Dividing the catalog by job](catalog-division.md)
- [Deleting from the repository](catalog-collection.md)
- [Reverting recorded damage](catalog-quarantine.md)
- [What a disproved chain withdraws](catalog-suspect-cuts.md)
- [An older release must not take newer formats for damage](formats-older-readers.md)
- [What the released repository must restore to](released-fixture.md)
- [The commit log](storage-commit-log.md)
- [An old or empty store under running processes](storage-rollback.md)
- [Trimming a commit log across a rollback](log-trimming-after-rollback.md)
- [Writes that arrive after a rollback](storage-late-writes.md)
- [A second copy of the repository](repository-copy.md)
- [Stored bytes for each tenant](stored-bytes.md)

## Restore and revert

- [Restores use the repository by default](restore-clones-default.md)
- [A clone's extra cells](clone-extra-cells.md)
- [A promoted copy's overwritten versions](promoted-extra-cells.md)
- [Attributes that only the source accepts](restore-site-attributes.md)
- [Restore speed](restore-speed.md)
- [What grew with the size of a table](restore-large-tables.md)
- [What a restore shows](restore-visibility.md)
- [Reverting a time range in place](revert.md)
- [Row history and export](history-and-export.md)
- [Restores that clone a standby snapshot](restore-clones.md)

## Standby, promotion and failback

- [Exact fulls of a promoted copy](disaster-exact-cuts.md)
- [Promoted copies and failback](disaster-failback.md)
- [Making the standby show what the source shows](standby-exactness.md)
- [Fencing the standby](standby-fencing.md)
- [Large steps and loads on all servers](standby-jobs.md)
- [The standby's lag at the reference load](standby-lag.md)
- [What the source's compactions cost a step](standby-purge-cost.md)
- [The duration of a promotion after purges](standby-promotion-time.md)
- [Applying one tenant's log in parallel](standby-throughput.md)
- [Puts that a purge unmasks, and other listed differences](standby-unmasked-puts.md)

## Installation and monitoring

- [The distribution archive](install-archive.md)
- [Rotating the master key](install-key-rotation.md)
- [Excluding namespaces](install-namespace-patterns.md)
- [The first rolling upgrade, and Kerberos on real clusters](install-rolling-upgrade.md)
- [History of recovery points, and the remote link state](observe-history.md)
- [API tokens](observe-tokens.md)
- [The link emulator and the dev cluster](operator-link-emulator.md)
- [Planning before enrolment](operator-plan.md)
- [Status without reading every commit log](operator-status.md)
- [Health needs evidence for both consumers](status-evidence.md)
- [Status while a process is paused](status-paused-process.md)

## Speed, cost and past runs

- [Speed at full size with format 6](speed-full-size.md)
- [Work leaves a slow agent](speed-slow-agent.md)
- [From a WAL to a sealed frame](speed-passes.md)
- [Frames beside fulls and backlogs](speed-link.md)
- [The servers' group commit](speed-group-commit.md)
- [The fixed price of a standby's step](speed-standby-steps.md)
- [What the fixes with format 6 cost](cost-of-fixes-format-6.md)
- [The large profiles and the fault campaign, up to release 0.2.0](scale-0.2.0.md)
- [The reference conditions on separate machines](scale-reference-conditions.md)
- [The 36-hour outage in the `compressed` profile](catch-up-36-hours.md)
- [The baseline commit](baseline.md)
- [First figures of the `ci` profile](bench-first-figures.md)
- [Running stock replication as a peer](bench-peers.md)
- [Traffic with deletes, and its checker](bench-reference-traffic.md)
- [Metadata calls and CPU time](cost-metadata-calls.md)
- [CPU time per byte](cost-per-byte.md)
- [Libraries for metrics, routing and retries](libraries-metrics-routing-retries.md)
- [Measurements of releases 0.1.0 and 0.2.0](measurements-0.2.0.md)
- [A checked tamsin run on one machine](scale-one-machine.md)
- [The tamsin profile on separate machines](scale-separate-machines.md)
- [Agent cost and its effect on tenants](speed-agent.md)
- [Catalog and command times](speed-catalog.md)
- [Restore: second round](speed-restore.md)
- [Tallow's effect on tenants' writes](speed-tenant-writes.md)
- [The live log on separate machines](scale-live-log.md)
- [Measurements of the source site up to release 0.4.0](measurements-source-0.4.0.md)
- [Scale runs of releases 0.2.0 and 0.3.0](scale-0.3.0.md)
- [Where the time goes at full size](scale-time-breakdown.md)
- [The targets of release 0.5.0](targets-0.5.0.md)

## Tests

- [Random operator commands](random-commands.md)
- [NameNode HA in the dev cluster](dev-cluster-namenode-ha.md)
- [The fault campaign](faults-campaign.md)
- [Fuzzing the parsers](faults-fuzzing.md)
- [Swaps, offline regions and table changes in the fault campaign](faults-storage-swaps.md)
- [Judging restores from the clients' side](oracle-history-checker.md)
- [Simulating replaced stores](simulation-store-swaps.md)
- [The duration of the test suite, and two cores](tests-duration.md)
- [Failures in 2,000 seeds of the store-swap scenario](simulation-swap-failures.md)
- [Tests that failed without a fault in the product](tests-races.md)
- [The tests of the faults that users of 0.2.0 found](findings-tests.md)
- [A restart of ZooKeeper that stopped HBase's master](tests-zookeeper-restart.md)
- [The fault campaign with the live log](faults-live-log.md)

## Audits and reviews

- [Audit of three fixes to capture](audit-capture-fixes.md)
- [Independent test of the discards, and of the revert's condition](audit-cell-fixes.md)
- [Audit of the promotion's drain, the cluster binding and the standby's fixes](audit-promotion-and-standby-fixes.md)
- [Audit of the trash, the store probe, the ranking of fulls and unreadable rows](audit-storage-and-full-fixes.md)
- [Audit of the group log and of the live log's design](audit-group-log.md)
- [Audit of the primary record](audit-primary-record.md)
- [Audit of the live log](audit-live-log.md)
- [Audit of the log for promoted tenants](audit-promoted-log.md)
- [Review of the checks that changed with the live log](review-checks-live-log.md)
- [Review of the checks that changed with format 5](review-checks-format-5.md)
- [Closing audit](audit-closing.md)
- [Final audit](audit-final.md)
- [Audit of format 3](audit-format-3.md)
- [Audit of the interface](audit-interface.md)
- [Audit of the promises](audit-promises.md)
- [Audit of the second release](audit-second-release.md)
- [Audit of shared sealing, scrubs and late commits](audit-shared-work.md)
- [Audit of the assumptions about HDFS, ZooKeeper and S3](audit-storage-assumptions.md)
- [Irreversible steps and their evidence](irreversible-steps.md)
- [Tests of release 0.3.0 and of its fixes](audit-release-0.3.0.md)
- [Tests of the code after release 0.3.0](audit-unreleased.md)
- [Tests before release 0.4.0](audit-release-0.4.0.md)
- [Audit of the core promises before 0.4.0](audit-core-0.4.0.md)
- [The fault campaign with seed 205](faults-seed-205.md)
- Suspicions about [cells](suspicions-cells.md) and about [servers](suspicions-server.md)
- [Review of structure and vocabulary](style-review.md)
- [Audit of fulls with deltas and parity](audit-delta-fulls.md)
- [Audit of stored samples (unfinished)](audit-silent-server.md)
- [Review of the checks that changed with the switchover](review-checks-switchover.md)
- [Audit of held batches, the repository copy, history and export](audit-held-batches-and-copy.md)
- [Audit of the switchover](audit-switchover.md)
- [Test of the copy, the history, the export and stored bytes, from the manual](audit-operator-features.md)
- [Tests before release 0.5.0](audit-release-0.5.0.md)
- [Audit of release 0.5.0](audit-release.md)
- [The upgrade from 0.5.0, and the loss of the source with the repository](audit-upgrade-and-runbook.md)
- [Tests of the changes to speed, and of the large standby's violations](audit-remote-faults-and-shards.md)
- [Verdicts on the defects of 0.5.0](verdicts-0.5.0.md)
- [Review of the checks that changed for release 0.5.0](review-checks-release.md)
- [Rare failures of the simulation with replaced stores](simulation-store-swap-checks.md)
- [Review of the checks that changed with format 6](review-checks-format-6.md)
