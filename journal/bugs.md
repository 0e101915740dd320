# Bugs

Each file has the finder, the symptom, the cause, and the fix with its cost and test. The open ones are the [known issues](../README.md#known-issues). [Verdicts](verdicts-0.5.0.md) has the state of every defect that was known in release 0.5.0.

## Open

- [An unreadable table blocks its tenant's scheduled fulls](bug-unreadable-table-blocks-table-fulls.md)
- [A RegionServer's lead of milliseconds makes net changes wait for their backfill](bug-small-clock-lead-defeats-net-changes.md)
- [Idle log doubles a switchover's wait for the clock, and gives a promotion a false warning](bug-clock-lead-doubles-switchover-downtime.md)
- [A crash of a WAL's writer and all its DataNodes looks like a power loss](bug-crash-looks-like-power-loss.md)
- [A hung standby NameNode delays every restore (open)](bug-hung-standby-namenode-delays-restores.md)
- [One hung ZooKeeper follower causes takeovers (open)](bug-hung-zookeeper-follower-causes-takeovers.md)
- [Three needless gaps and waits that stay](bug-remaining-needless-gaps.md)
- [The revert of one wide row shows no progress](bug-revert-wide-row-exhausts-heap.md)

## Fixed

- [Deleting a region during a WAL split lost other tenants' edits at the source](bug-abandoned-wal-split-loses-source-edits.md)
- [Deleting a region during a WAL split lost other tenants' edits at the remote site](bug-abandoned-wal-split-loses-standby-edits.md)
- [An agent clock that was briefly ahead shifted all later commit times](bug-agent-clock-step-persists.md)
- [An agent without a link kept its tenants](bug-agent-without-link-keeps-tenants.md)
- [An alter during a compaction made the chain lose an unmasked put](bug-alter-during-compaction-loses-put.md)
- [Copies lacked the grant that an alter makes](bug-alter-grant-not-captured.md)
- [Copies applied an alter before the source's regions had reopened](bug-alter-precedes-reopening.md)
- [Copies stayed wrong after an alter that did not reopen regions](bug-alter-without-reopen-corrupts-copies.md)
- [An erasure failed while the applier dropped the same standby](bug-applier-fences-erasure.md)
- [The audit log omitted a padded request's parameters](bug-audit-omits-padded-request.md)
- [A standby was loaded despite `policy.standby: false`](bug-baseline-despite-policy.md)
- [A family name that is not UTF-8 aborted remote RegionServers](bug-binary-family-aborts-remote-replay.md)
- [Copies lacked cells of a family whose name is not UTF-8](bug-binary-family-name-loses-cells.md)
- [A restore to a dead source could stall other tenants' standbys](bug-blocked-source-restore-stalls-standbys.md)
- [A bulk load took the link from a tenant of higher priority](bug-bulk-load-blocks-other-tenant.md)
- [Two files of one bulk load shared a key, and copies kept the wrong value](bug-bulk-load-equal-keys.md)
- [A bulk load of 1,200 files into a region stalled every tenant](bug-bulk-load-many-files-stalls-all.md)
- [Loading a MOB family's store files made its copies unreadable](bug-bulk-load-mob-references.md)
- [Rows that were loaded under another family name were missing from every backup](bug-bulk-load-other-family.md)
- [A bulk-loaded cell without a valid type was deleted only in the copies](bug-bulk-load-untyped-cells.md)
- [The fault campaign accepted a late recovery](bug-campaign-accepts-late-recovery.md)
- [After a cancelled revert of a drop, another revert reset the table's quota](bug-cancelled-revert-mark-resets-later-quota.md)
- [One expired cell TTL withdrew a chain](bug-cell-ttl-suspects-chain.md)
- [A smaller `full.chunk-size` on the servers withdrew every chain](bug-chunk-size-false-mismatch.md)
- [An erased tenant's standby namespace came back](bug-claim-recreates-erased-namespace.md)
- [A cut at a given time was shifted by each RegionServer's clock error](bug-clock-error-shifts-cuts.md)
- [A clock that was briefly ahead hid later alerts and stopped the report's history](bug-clock-step-hides-alerts-and-history.md)
- [A WAL that closed during a major compaction invalidated the table](bug-closed-wal-invalidates-compacted-table.md)
- [An uncovered version replaced a cell of a load into a closing region](bug-closing-region-load-loses-key.md)
- [A region that closed just after a major compaction got a false gap](bug-closing-region-repeats-purge-gap.md)
- [After a link collapsed, each new session was reset again](bug-collapsed-link-resets-repeatedly.md)
- [A full stayed complete after the collector deleted its shared pack](bug-collector-deletes-from-older-copy.md)
- [A compaction that failed after its marker purged tombstones only in the copies](bug-compaction-fails-after-purge-marker.md)
- [Compacting a backfill exhausted the heap](bug-compaction-heap-after-outage.md)
- [Two jobs of one revert counted conflicts that no client caused](bug-concurrent-revert-counts-conflicts.md)
- [Reverts of several tables with large cells stopped the server at every start](bug-concurrent-reverts-exhaust-heap.md)
- [Continuous DDL kept a promoted tenant without a backup](bug-continuous-ddl-blocks-promoted-fulls.md)
- [A bulk-loaded file with one corrupt block stalled its tenant](bug-corrupt-bulk-load-stalls-tenant.md)
- [A damaged catalog of a finished promotion captured the tenant's name](bug-corrupt-finished-promotion-blocks-tenant.md)
- [A crash after a flush with cell TTLs gave the table a false gap](bug-crash-after-ttl-flush-gives-gap.md)
- [After a crash, a purge did not cover the last bulk load](bug-crash-reuses-load-sequence-id.md)
- [One damaged job record failed every drill](bug-damaged-job-record-fails-drills.md)
- [One lost object deleted a whole kept full](bug-damaged-kept-full-deleted.md)
- [Two clicks started two restores](bug-dashboard-double-click-starts-two-restores.md)
- [A focused button moved to another job](bug-dashboard-focus-moves-to-another-job.md)
- ["Worst first" ignored the age](bug-dashboard-order-ignores-age.md)
- [An earlier tenant's page restored the newer tenant](bug-dashboard-restores-newer-tenant.md)
- [The dashboard restored the wrong history of a promoted tenant](bug-dashboard-restores-wrong-history.md)
- [The dashboard showed old values as current](bug-dashboard-shows-old-values-as-current.md)
- [A tenant's DDL counted against no cap](bug-ddl-log-exceeds-cap.md)
- [A clock step just before a RegionServer's crash was missing from a cut's uncertainty](bug-dead-server-clock-step-unreported.md)
- [A bulk load and a drop of a table with a ZSTD dictionary stalled its tenant](bug-dictionary-load-then-drop.md)
- [Removing a family's ZSTD dictionary made its standby unreadable](bug-dictionary-removal-breaks-standby.md)
- [Under the C locale, a directory repository omitted a tenant and stalled an idle one](bug-directory-repository-depends-on-locale.md)
- [A full of a disabled table read a compacted file](bug-disabled-full-reads-compacted-file.md)
- [Four faults of discards: the kill switch, family version tombstones, loaded markers, a late sweep](bug-discard-hazards.md)
- [A planned promotion after a clone lost the cloned table](bug-drain-ends-before-table-full.md)
- [A namespace drop deleted a held standby](bug-drop-deletes-held-standby.md)
- [A drop or an exclusion ended a pause](bug-drop-ends-pause.md)
- [A dropped, held tenant's standby could not be promoted](bug-dropped-held-standby-cannot-be-promoted.md)
- [The cuts before a namespace's drop ignored DDL that capture had not read](bug-dropped-namespace-cuts-ignore-ddl.md)
- [A dropped promoted namespace could not be retired](bug-dropped-promoted-namespace-stuck.md)
- [After an older spool, a dropped tenant could be `healthy`](bug-dropped-tenant-shown-healthy.md)
- [`backup drops` omitted dropped families](bug-drops-omit-families.md)
- [Two jobs of the same revert brought back deleted rows](bug-duplicate-revert-revives-deleted-row.md)
- [A commit into an emptied repository stalled its tenant](bug-emptied-repository-stalls-tenant.md)
- [An empty time in a request selected the default](bug-empty-time-means-now.md)
- [A cell with tags made an encrypted WAL unreadable](bug-encrypted-wal-with-tags.md)
- [A key in two files of one bulk load changed its value without a write](bug-equal-keys-in-one-load.md)
- [An erasure left the tenant's key](bug-erase-leaves-data-key.md)
- [A tenant that failed back to a rebuilt source could not be erased](bug-erase-refused-after-rebuilt-source.md)
- [The repeated drop of an erased tenant left its successor without a gap](bug-erased-id-hides-repeated-drop.md)
- [A command for a recreated namespace discarded its predecessor's last writes](bug-eviction-discards-predecessors-log.md)
- [A drop during an exclusion ended a pause](bug-excluded-drop-ends-pause.md)
- [An expiry failed a running drill](bug-expiry-fails-running-drill.md)
- [After a cell's own TTL, copies can differ in an overwritten version](bug-expiry-uncovers-unlogged-version.md)
- [A failback dropped source changes that no backup had](bug-failback-drops-unrecorded-source-changes.md)
- [A failback undid merges and exceeded the region quota](bug-failback-exceeds-region-quota.md)
- [`standby failback` gave up after 10 s, whatever its timeout](bug-failback-ignores-timeout.md)
- [A failback brought back removed quotas](bug-failback-keeps-removed-quota.md)
- [`standby failback` reported an earlier failback during a promotion](bug-failback-reports-earlier-failback.md)
- [A failback reset a table's store file tracker](bug-failback-resets-store-file-tracker.md)
- [An agent restart after the seal stalled a failback](bug-failback-restart-after-seal.md)
- [A failed hook left a namespace's drop unlogged](bug-failed-hook-skips-namespace-drop.md)
- [A release that timed out ended a later hold](bug-failed-release-ends-later-hold.md)
- [A failed request for a restore left a pin of two days](bug-failed-submission-keeps-pin.md)
- [Three failover steps lacked a check](bug-failover-steps-without-evidence.md)
- [Raising the limits of a family named `c++` stalled every tenant](bug-family-name-plus-stalls-all.md)
- [Fast passes resolve future times](bug-fast-passes-resolve-future-times.md)
- [A table with FIFO compaction came back without HBase's sanity checks](bug-fifo-table-loses-sanity-checks.md)
- [A flush during a compaction dropped a put that copies then unmasked](bug-flush-drops-masked-version.md)
- [Copies showed a version that a flush and an overlapping compaction had each dropped](bug-flush-drops-rewrite-during-compaction.md)
- [A frozen copy whose tenant the repository lacked was not reported](bug-frozen-copy-without-tenant-is-unlisted.md)
- [A master that froze while it took over gave every tenant a false gap](bug-frozen-master-gaps-all.md)
- [A full completed twice under one id](bug-full-completes-twice.md)
- [A repository on full HDFS disks was not recognized as full](bug-full-hdfs-disks-not-recognized.md)
- [A full just before a compaction's commit kept its purged tombstones](bug-full-keeps-purged-tombstones.md)
- [A full of a split region chose another value among equal loaded keys](bug-full-misorders-split-loads.md)
- [A full restored a loaded put that a compaction had dropped](bug-full-replays-purged-load.md)
- [A full repository kept a failback from being abandoned](bug-full-repository-blocks-failback-abandon.md)
- [A full repository refused promotions](bug-full-repository-refuses-promotions.md)
- [A full repository refused restores](bug-full-repository-refuses-restores.md)
- [A full repository stalled a running restore](bug-full-repository-stalls-running-restore.md)
- [A full's snapshot counted against the tenant's space quota](bug-full-snapshot-exceeds-space-quota.md)
- [Copies differed from the source around tombstones](bug-fuzzer-masked-cells-differ.md)
- [A gap could free a region's opening before its predecessors were read](bug-gap-frees-unordered-opening.md)
- [`healthy` allowed a sync point of twice the lag limit](bug-healthy-at-twice-the-lag-limit.md)
- [DDL or a bulk load during a backlog gave its tenant a `cap_breach`](bug-hold-during-backlog-breaches-cap.md)
- [A promotion ended a hold](bug-hold-ignored-after-promotion.md)
- [A hold did not stop a running failback](bug-hold-ignored-by-running-failback.md)
- [An imported retired key became the newest](bug-imported-retired-key-becomes-newest.md)
- [An increment of a reverted cell corrupted the source's table](bug-increment-after-revert-corrupts-hfile.md)
- [An incremental and `wait --time now` compared the clocks of two sites](bug-incremental-trusts-clocks.md)
- [`backup start --incremental --wait` confirmed a full that was already running](bug-incremental-wait-returns-running-full.md)
- [An interrupted promotion left coprocessors active for the applier](bug-interrupted-promotion-never-ends.md)
- [A table attribute with an invalid value kept a copy's region from opening](bug-invalid-attribute-blocks-copies.md)
- [One mistyped family attribute stalled every tenant](bug-invalid-family-attribute-stalls-all.md)
- [One tenant's 1,001st table invalidation gave its RegionServer's tenants a gap](bug-invalidations-give-other-tenants-a-gap.md)
- [A master without HDFS and ZooKeeper could lose DDL without a gap](bug-isolated-master-loses-ddl.md)
- [`promote --keep-copy` applied the log that a hold kept out](bug-keep-copy-applies-held-log.md)
- [A failback after --keep-copy returned purged tombstones to the source](bug-keep-copy-failback-restores-purged-tombstones.md)
- [A copy that was promoted with --keep-copy kept purged tombstones](bug-keep-copy-keeps-purged-tombstones.md)
- [Tombstones that the source had dropped withdrew a chain](bug-kept-deletes-false-mismatch.md)
- [A dry run with `--keep-copy` predicted a sync point beyond an unproven net segment](bug-kept-sync-point-ignores-net-segment.md)
- [A key rotation during a read failed an intact full](bug-key-rotation-fails-intact-backup.md)
- [One batch put of 40 MB stopped the capture of its RegionServer](bug-large-batch-put-stalls-capture.md)
- [Large batches of small cells exhausted the agent's heap](bug-large-batches-exhaust-agent-heap.md)
- [A cell with over 32,767 bytes of tags gave other tenants a gap](bug-large-cell-acl-gives-other-tenants-a-gap.md)
- [Four large promoted tenants blocked every other promoted tenant's backups](bug-large-promoted-fulls-block-others.md)
- [A lasting condition was reported once, and then forgotten](bug-lasting-condition-reported-once.md)
- [A request that waited at a paused server promoted a tenant after its failback](bug-late-promotion-after-failback.md)
- [A revert request that a pause delayed undid later writes](bug-late-revert-undoes-later-writes.md)
- [Three changes in HBase 2.6.5 to 2.6.7 would have given wrong copies](bug-later-hbase-releases.md)
- [A restore of one table's latest cut was refused during a backfill](bug-latest-table-ignores-proof.md)
- [Copies and messages showed data to those who should not have it](bug-leaks-through-copies.md)
- [The plugin's linkage check omitted private fields](bug-linkage-omits-private-fields.md)
- [A bulk load was compacted before its marker](bug-load-compacted-before-its-marker.md)
- [A bulk load under a dropped table's own master key could never be read](bug-load-under-dropped-master-key.md)
- [A family name of 111 to 127 bytes made complete backups unrestorable](bug-long-family-name-not-restorable.md)
- [A full that repaired no gap reported `rebaseline_complete`](bug-long-full-reports-rebaseline.md)
- [A restored table with a long name answered reads before it had its rows](bug-long-name-restore-reads-empty.md)
- [A namespace of more than 241 bytes got no backup](bug-long-namespace-has-no-backup.md)
- [A restore to a long namespace made the remote master loop and fill HDFS](bug-long-namespace-loops-remote-master.md)
- [A row key of 32,767 bytes stalled the standby](bug-long-row-key-stalls-standby.md)
- [A tenant name of over 241 bytes stopped that tenant's collection](bug-long-tenant-name-stops-collection.md)
- [A backlog after a loss was reported as a breach of the cap](bug-loss-reported-as-cap-breach.md)
- [Backfill that an older repository lacked was reported as a loss of capture](bug-lost-backfill-blames-capture.md)
- [A lost backfill was reported as a shorter gap than it caused](bug-lost-backfill-gap-too-short.md)
- [Lost backfill set no metric](bug-lost-backfill-sets-no-metric.md)
- [One lost commit file discarded the hold after it](bug-lost-commit-discards-hold.md)
- [The remedy for a lost promoted copy removed its TTLs](bug-lost-copy-runbook-removes-ttls.md)
- [An older spool kept a dropped tenant id for ever](bug-lost-drop-stalls-recreated-namespace.md)
- [A full with a lost HDFS block stayed complete](bug-lost-hdfs-block-keeps-full-complete.md)
- [The gap of a lost tenant id reordered the writes after it](bug-lost-id-gap-reorders-writes.md)
- [One lost manifest stopped the repairs of all fulls](bug-lost-manifest-blocks-repairs.md)
- [The loss of the newest commit ended a hold](bug-lost-newest-commit-ends-hold.md)
- [The loss of a catalog's newest commit went unnoticed](bug-lost-newest-commit-unnoticed.md)
- [Empty fulls of a lost promoted copy expired its real ones](bug-lost-site-expires-promoted-backups.md)
- [A held tenant kept its sync point without a standby](bug-lost-site-keeps-held-sync-point.md)
- [A tenant that created hundreds of tables under authorization stalled every tenant](bug-many-tables-with-grants-stall-all.md)
- [A deleted version hid the drop of a version that a cell's TTL uncovers](bug-masked-version-hides-ttl-drop.md)
- [A master that died while it took over gave every tenant a false gap](bug-master-dies-before-plugin-gaps-all.md)
- [A master failover released WALs that were held within the cap](bug-master-failover-releases-held-wals.md)
- [A master's start during an outage made a promotion reload the standby](bug-master-start-reloads-promoted-standby.md)
- [DDL under a master without the plugin was lost without a gap](bug-master-without-plugin-loses-ddl.md)
- [With in-memory compaction, two updates of a cell in one batch made copies differ from the source](bug-memstore-compaction-equal-keys.md)
- [A missing mount looked like an emptied repository](bug-missing-mount-starts-empty-repository.md)
- [A mistyped number blocked the standby after its correction](bug-mistyped-attribute-blocks-standby.md)
- [Turning MOB off without a compaction made the copies differ from the source](bug-mob-disabled-with-references.md)
- [MOB store files that were loaded into a plain family made the copies differ](bug-mob-files-loaded-without-mob.md)
- [Moving a family out of MOB replaced the standby's values with file names](bug-mob-migration-corrupts-standby.md)
- [`modifyNamespace` removed a promoted copy's fence](bug-modify-promoted-namespace.md)
- [A region move after a flush with cell TTLs took 60 s and gave the table a gap](bug-move-after-ttl-flush-gives-gap.md)
- [A restore by name did not find an earlier promotion's backup](bug-name-misses-earlier-promotions-backup.md)
- [A closed NameNode connection failed an intact full](bug-namenode-disconnect-fails-intact-backup.md)
- [A NameNode outage during an alter lost it without a gap](bug-namenode-outage-loses-ddl.md)
- [A RegionServer that died in a NameNode outage could hide a gap](bug-namenode-outage-loses-loss-record.md)
- [A NameNode outage during a WAL roll lost a whole WAL without a gap](bug-namenode-outage-skips-wal.md)
- [A new namespace ended the pause of its predecessor](bug-new-namespace-ends-pause.md)
- [`status` and `events` denied a tenant that the repository had](bug-new-tenant-unknown-to-reports.md)
- [An adopted tenant had no standby after its failback](bug-no-standby-after-adopted-failback.md)
- [A table name with a digit outside ASCII failed its tenant's fulls](bug-non-ascii-digit-fails-fulls.md)
- [Lowering VERSIONS under NEW_VERSION_BEHAVIOR left extra rows in copies](bug-nvb-lowered-versions.md)
- [Under NEW_VERSION_BEHAVIOR, one request was applied twice](bug-nvb-put-and-delete-in-one-request.md)
- [Under `NEW_VERSION_BEHAVIOR`, a running revert overwrote acknowledged puts](bug-nvb-revert-overwrites-concurrent-put.md)
- [A standby's column briefly lacked a version under `NEW_VERSION_BEHAVIOR`](bug-nvb-standby-briefly-lacks-version.md)
- [Under NEW_VERSION_BEHAVIOR, two row deletes in one request hid rows in copies](bug-nvb-two-family-deletes.md)
- [An older repository erased a copy that a failback had frozen](bug-older-repository-erases-frozen-copy.md)
- [A repository from during a promotion left both sites read-only](bug-older-repository-fences-both-sites.md)
- [An older repository forgot a tenant that began at the remote site](bug-older-repository-forgets-adopted-tenant.md)
- [Staging namespaces stayed after an older copy replaced the repository](bug-older-repository-leaves-staging.md)
- [An older repository lost a namespace's drop](bug-older-repository-loses-drop.md)
- [An older repository lacked a recorded retention](bug-older-repository-loses-retention.md)
- [An older repository copy repeated a finished failback](bug-older-repository-repeats-failback.md)
- [An older repository repeated a promotion after its failback](bug-older-repository-repeats-promotion.md)
- [An older repository undid holds, releases and revocations](bug-older-repository-reverts-controls.md)
- [An older spool gave a recreated namespace a new id](bug-older-spool-changes-tenant-id.md)
- [A gap after an older spool could be reported as a loss of the repository](bug-older-spool-reported-as-repository-loss.md)
- [An older spool was reported as a loss of the repository](bug-older-spool-reports-repository-loss.md)
- [An older spool made a revoked token valid](bug-older-spool-revives-revoked-token.md)
- [An older spool stalled a namespace that was created again](bug-older-spool-stalls-recreated-namespace.md)
- [A pin without a holder blocked an erasure](bug-orphaned-pin-blocks-erase.md)
- [A promotion in a full repository was deleted](bug-overflow-promotion-ends-with-step-in-tail.md)
- [An entry too large for a shard stalled the other tenants of its RegionServer](bug-oversized-entry-stalls-other-tenants.md)
- [A failback of a paused tenant waited instead of being refused](bug-paused-failback-waits.md)
- [A resumed master logged an old truncation again](bug-paused-master-stale-ddl.md)
- [A paused RegionServer confirmed a cut that it had lost](bug-paused-regionserver-corrupts-promoted-full.md)
- [A paused server started a second restore for one drill](bug-paused-server-repeats-drill-restore.md)
- [The pinned cap did not count the files of a cloned table](bug-pinned-cap-ignores-cloned-table.md)
- [A planned promotion lost acknowledged writes](bug-planned-promotion-loses-writes.md)
- [A POST ignored its body](bug-post-body-ignored.md)
- [An exception in a tenant's `postDelete` leaked the plugin's lock](bug-post-hook-lock-leak.md)
- [A power loss took acknowledged writes without an event](bug-power-loss-takes-uncaptured-writes.md)
- [A waiting promotion filled the day's audit directory](bug-promote-polling-fills-audit-directory.md)
- [A promoted copy stayed read-only](bug-promoted-copy-stays-read-only.md)
- [Large or blocked promoted tenants stopped the others' backups](bug-promoted-fulls-wait-for-others.md)
- [A promoted copy's snapshots counted against its space quota](bug-promoted-snapshot-exceeds-space-quota.md)
- [With one promoted tenant, a wrong remote clock expired other tenants' backups](bug-promoted-tenant-lifts-clock-bound.md)
- [A promotion dropped the recorded retention](bug-promotion-drops-recorded-retention.md)
- [A promotion enabled a stale table that its owner had disabled](bug-promotion-enables-disabled-table.md)
- [A promoted copy had neither name of a renamed table](bug-promotion-loses-renamed-table.md)
- [A promotion replaced the standby by an older backup](bug-promotion-replaces-newer-standby.md)
- [A promotion omitted a restorable clone](bug-promotion-skips-restorable-table.md)
- [A promotion without a restorable cut lost the tenant's quotas at both sites](bug-promotion-without-backup-loses-quotas.md)
- [Copies kept a tombstone that a compaction during a scan had dropped](bug-purge-keeps-dropped-tombstone.md)
- [A promoted copy kept tombstones that the source had purged](bug-purged-tombstone-after-promotion.md)
- [A queued full kept a small tenant from its re-baseline](bug-queued-full-blocks-rebaseline.md)
- [A cut before a namespace drop restored without its quotas](bug-quotas-lost-before-drop.md)
- [Raising a limit of a disabled table withdrew a chain](bug-raise-on-disabled-table-suspects-backups.md)
- [Fulls stayed stalled after `full.read-rate` was raised](bug-raised-read-rate-has-no-effect.md)
- [After VERSIONS was raised, copies lacked a version that a cell's TTL uncovers](bug-raised-versions-lose-outliving-version.md)
- [A server that could read but not write the repository kept its tenants](bug-read-only-server-keeps-tenants.md)
- [Setting `READONLY` during a full stopped the full and locked the table](bug-readonly-during-full-locks-table.md)
- [A re-baseline read unchanged store files](bug-rebaseline-reads-sparse-objects.md)
- [A rebuilt source erased the standby of `default`](bug-rebuilt-source-erases-default-standby.md)
- [WAL replay brought back recently written cells without a gap](bug-recent-wal-replay-not-logged.md)
- [The flush after a crash keeps a value that stock HBase discards](bug-recovery-flush-keeps-replaced-value.md)
- [Recreating a namespace deleted its held standby](bug-recreated-namespace-erases-held-standby.md)
- [A recreated tenant with an unfinished baseline was not adopted](bug-recreated-tenant-not-adopted.md)
- [A tenant that was included late after a reinstall had no gap](bug-reinstall-late-inclusion-hides-gap.md)
- [A reinstall reported lost log for tenants that had been dropped or erased](bug-reinstall-reports-loss-for-erased-tenant.md)
- [A tenant that was dropped between an uninstall and a reinstall could not be erased](bug-reinstall-strands-dropped-tenant.md)
- [A rejected alert blocked all later ones](bug-rejected-alert-blocks-later-alerts.md)
- [A release let an empty namespace of a rebuilt source replace the only standby](bug-release-lets-empty-namespace-replace-standby.md)
- [A loss of capture that only the remote site recorded sent no alert](bug-remote-capture-loss-sends-no-alert.md)
- [A rollback of the remote HBase to a time after a promotion was not reported](bug-remote-rollback-after-promotion.md)
- [A rollback of the remote HBase under a promoted copy was not reported as a loss](bug-remote-rollback-hides-promoted-loss.md)
- [After a rollback of the remote HBase, a promoted copy kept a sync point that it lacked](bug-remote-rollback-keeps-sync-point.md)
- [A rollback of the remote HBase promoted a tenant after a failback to a rebuilt source or by an earlier release](bug-remote-rollback-promotes-rebuilt-tenant.md)
- [A rollback of the remote HBase repeated a promotion whose failback recorded no epoch](bug-remote-rollback-promotes-without-epoch.md)
- [A rollback of the remote HBase promoted a tenant that had failed back](bug-remote-rollback-repeats-promotion.md)
- [A rollback of the remote HBase brought back a dropped tenant's standby](bug-remote-rollback-revives-dropped-standby.md)
- [A rollback of the remote HBase brought back an erased tenant's standby](bug-remote-rollback-revives-erased-standby.md)
- [Removing a recreated namespace sent the drop of its paused predecessor](bug-removal-sends-predecessors-drop.md)
- [A removal after a drop hid the next namespace of that name](bug-remove-after-drop-hides-successor.md)
- [Removing a `keep-*` key deleted the kept fulls](bug-removed-keep-key-expires.md)
- [Removing a recreated namespace stopped eviction](bug-removed-successor-blocks-eviction.md)
- [A throttle that `unthrottleUser(user)` removed stayed in copies](bug-removed-user-throttle-stays-in-copies.md)
- [Frequent splits or crashes keep a promoted tenant without a backup](bug-reopened-region-loses-promoted-cut.md)
- [A tenant's recovery point waited for another tenant's baseline](bug-repair-waits-for-baseline.md)
- [A repeated revert of a drop recreated a family that was dropped later](bug-repeated-revert-recreates-dropped-family.md)
- [A repeated revert of a drop gave back revoked grants](bug-repeated-revert-restores-revoked-grant.md)
- [`report` understated the worst age after a target was lowered](bug-report-understates-age.md)
- [An outage of the repository sent no alert](bug-repository-outage-sends-no-alert.md)
- [A version delete just before a compaction's commit lost a put](bug-reset-before-purge-commit.md)
- [A restore by name returned a rebuilt source's empty table](bug-restore-by-name-after-rebuilt-source.md)
- [A restore completed although another table had its target name](bug-restore-complete-without-its-table.md)
- [A failed restore dropped tables that it had published](bug-restore-drops-published-tables.md)
- [A restore gave a table's owner the rights that had been revoked](bug-restore-grants-revoked-owner.md)
- [Restores and fulls of large cells exhausted a server's heap](bug-restore-heap-large-cells.md)
- [A restore lacked the splits after the newest full](bug-restore-ignores-splits.md)
- [A restore published its tables and grants in a namespace that was taken while it ran](bug-restore-into-taken-namespace.md)
- [A restore after a truncation had the earlier regions](bug-restore-keeps-truncated-regions.md)
- [Restores that stayed at 0%, and faults of the dashboard](bug-restore-staging-and-dashboard.md)
- [A restore showed a version that a flush had dropped below an expiring one](bug-restore-uncovers-dropped-version.md)
- [Restored tables with coprocessors kept an attribute of the restore](bug-restored-table-keeps-clone-marker.md)
- [Other tenants' restores hid a tenant's jobs](bug-restores-of-others-hide-a-tenants-jobs.md)
- [A resumed restore wrote into another tenant's namespace](bug-resume-skips-tenant-check.md)
- [A resumed agent finished an abandoned failback on the live source](bug-resumed-agent-finishes-abandoned-failback.md)
- [A fenced RegionServer that created its WAL directory again counted as live](bug-resumed-regionserver-counts-as-live.md)
- [A resumed server promoted a live tenant's standby](bug-resumed-server-promotes-standby.md)
- [`keys retire` ignored running servers after the repository was emptied](bug-retire-ignores-server-after-empty-repository.md)
- [A retirement during the creation of a tenant's key stalled that tenant](bug-retire-races-with-new-tenant-key.md)
- [A revert that altered a table gave its owner every right](bug-revert-alter-restores-revoked-owner-grant.md)
- [A raised limit blocked a revert](bug-revert-blocked-by-raised-limit.md)
- [Increments inherited a revert's shortened TTL](bug-revert-cell-ttl-expires-later-writes.md)
- [A revert deleted a client's concurrent put](bug-revert-condition-misses-writes.md)
- [A revert's counts omitted an interrupted batch](bug-revert-counts-omit-batch.md)
- [A revert took an earlier revert's writes for a client's](bug-revert-counts-own-writes-as-conflicts.md)
- [A revert deleted an old version that its range had only uncovered](bug-revert-deletes-uncovered-version.md)
- [One wide row or hot column failed a revert](bug-revert-fails-on-wide-row.md)
- [A revert's version deletes hide a repeated import](bug-revert-hides-repeated-import.md)
- [A revert kept a put that changed only a cell's ACL](bug-revert-ignores-cell-acl-change.md)
- [A revert kept a cell TTL that the range had set](bug-revert-ignores-ttl-change.md)
- [An expired later put kept the range's value visible](bug-revert-keeps-value-below-expired-put.md)
- [A revert lost a later put with an older timestamp](bug-revert-loses-backdated-later-put.md)
- [A revert of a load at `Long.MAX_VALUE` deleted a later put](bug-revert-max-timestamp-deletes-later-put.md)
- [A revert's condition misses a bulk load that began before its read](bug-revert-misses-a-running-load.md)
- [A running revert brought back deleted rows](bug-revert-misses-compacted-delete.md)
- [An old tombstone made a revert empty a column](bug-revert-nvb-old-tombstone.md)
- [Reverts of two adjacent ranges left a repeated delete](bug-revert-of-earlier-range-misses-repeated-change.md)
- [A bulk-loaded empty row key failed a revert](bug-revert-of-empty-row-key.md)
- [The revert of a family's drop brought back deleted rows](bug-revert-of-family-drop-revives-deleted-rows.md)
- [A running revert refilled a truncated table](bug-revert-refills-truncated-table.md)
- [A revert brought back rows that were deleted while it added a family](bug-revert-revives-rows-deleted-during-reopen.md)
- [A revert made a writable table `READONLY`](bug-revert-sets-readonly-again.md)
- [A revert left its range's puts in a family that the range had added](bug-revert-skips-puts-of-added-family.md)
- [The revert of a family's drop brought back part of a large deleted row](bug-revert-slices-miss-row-delete.md)
- [One frequently written column failed a revert](bug-revert-stalls-on-hot-column.md)
- [An uncovered old version kept a revert from restoring its column](bug-revert-stops-at-uncovered-version.md)
- [A revert refilled a column that a version delete had emptied](bug-revert-undoes-later-version-delete.md)
- [A revert emptied columns after their TTL was raised](bug-revert-uses-old-ttl.md)
- [A revert's write could follow a truncation or drop](bug-revert-write-follows-truncation.md)
- [A cancelled revert wrote another batch](bug-revert-writes-after-cancel.md)
- [A revert wrote a value that had been replaced](bug-revert-writes-replaced-value.md)
- [A revert wrote to a namespace that was dropped and created again](bug-revert-writes-to-recreated-namespace.md)
- [A revoked token became valid at the source](bug-revoked-token-created-late.md)
- [A rollback just after a full's commit left its cut unrecorded](bug-rollback-after-commit-loses-cut-record.md)
- [A late deletion damaged the older copy that had replaced a repository](bug-rollback-corrupts-commit-log.md)
- [A failback left the fence of a forgotten promotion](bug-rollback-leaves-source-fenced.md)
- [A new configuration expired the backups of an intact repository](bug-runbook-init-expires-backups.md)
- [A stalled S3 PUT stopped a tenant's backups](bug-s3-put-has-no-timeout.md)
- [A scan skipped a family tombstone behind a put with the empty qualifier](bug-scan-skips-family-tombstone.md)
- [A scrub took two short outages of an object for damage](bug-scrub-adds-short-outages.md)
- [A second, wider revert left columns empty](bug-second-revert-restores-nothing.md)
- [`seed export` needed an operator's token at the source](bug-seed-export-needs-operator-token.md)
- [A server clock that was briefly ahead stopped scheduled fulls and drills](bug-server-clock-step-stops-fulls.md)
- [A standby backlog of large cells exhausted the server's heap](bug-server-heap-large-cells.md)
- [A server of another HBase cluster joined the repository](bug-server-of-another-cluster.md)
- [A RegionServer that started during a NameNode outage gave every tenant a needless gap](bug-server-start-without-namenode-gap.md)
- [A server without the repository kept its tenants](bug-server-without-repository-keeps-tenants.md)
- [A brief backlog after a spool swap gave a tenant a new id](bug-shard-pressure-changes-tenant-id.md)
- [A simulation seed did not always repeat its run](bug-simulation-seed-does-not-repeat.md)
- [A WAL with one replica lost an acknowledged row at the source](bug-single-replica-wal-loses-source-edits.md)
- [Writes while HBase ran without the plugin were lost without a gap](bug-site-without-plugin-loses-writes.md)
- [A slow proof of net changes restarted forever](bug-slow-proof-restarts-forever.md)
- [A WAL entry that took over 20 s stalled its RegionServer's tenants](bug-slow-wal-entry-stalls-server.md)
- [The source showed replaced values again, which stock HBase had discarded](bug-source-keeps-replaced-values.md)
- [An outage during a restore to the source blocked other restores](bug-source-outage-blocks-remote-restores.md)
- [A namespace whose drop a rollback undid got no backups](bug-source-rollback-revives-namespace.md)
- [After a rollback of the source's HDFS, a newer tenant could not be removed](bug-source-rollback-stalls-newer-tenant.md)
- [A rollback of the source's HDFS was noticed only by the next full](bug-source-rollback-undetected.md)
- [A compaction after a split purged a tombstone without a marker](bug-split-compaction-purge-not-logged.md)
- [On a full spool, a split made later region openings gaps](bug-split-on-full-spool-causes-gaps.md)
- [A split during a scan brought back deleted rows at the source](bug-split-revives-compacted-file.md)
- [With `hbase.wal.split.to.hfile`, a crash changed the source without log or gap](bug-split-to-hfile-changes-source.md)
- [With `hbase.wal.split.to.hfile`, a crash changed a standby](bug-split-to-hfile-changes-standby.md)
- [An agent could start a step of an ended failback](bug-stale-agent-starts-ended-failback.md)
- [A new owner declared intact backfill lost](bug-stale-backfill-watermark.md)
- [After a repository had been empty, a failback left both sites read-only](bug-stale-fence-after-repository-returns.md)
- [An obsolete bulk load kept the budget for held files](bug-stale-load-holds-fill-wal-budget.md)
- [A differential full kept the sequence ids of a table's former regions](bug-stale-tombstone-sequence-ids.md)
- [One tenant whose capture stalled stopped every other full](bug-stalled-tenant-blocks-all-fulls.md)
- [A change of the store file tracker let a revoked owner read the standby](bug-standby-alter-restores-revoked-owner.md)
- [A reloaded standby table linked to MOB files that HBase's cleaner may archive](bug-standby-clone-links-mob-files.md)
- [A version delete removed loaded cells with the greatest timestamp from the standby](bug-standby-drops-max-timestamp-cells.md)
- [A power loss could take a standby's flushed cells](bug-standby-flush-not-synced.md)
- [A standby lost a store file while its region was closed, and was promoted as healthy](bug-standby-loses-closed-file.md)
- [A standby lost its MOB files after a split, and was promoted as healthy](bug-standby-loses-mob-files.md)
- [WAL replay brought a dropped family's cells back to the standby](bug-standby-replays-dropped-family.md)
- [Tallow's writes and tables entered HBase's own replication](bug-standby-replicates-to-source.md)
- [A client could write to a standby by copying its session](bug-standby-session-can-be-copied.md)
- [With 400 queued baselines, status lost the remote site](bug-status-fails-with-queued-baselines.md)
- [A held or disabled standby missed a promotion that the repository had lost](bug-stopped-applier-misses-promotion.md)
- [A family with stripe compaction stalled the standby](bug-stripe-family-stalls-standby.md)
- [One table that HBase could not create stopped its tenant's backups](bug-stuck-procedure-holds-tenant.md)
- [Unfinished region procedures stalled other tenants' standbys](bug-stuck-procedures-stall-other-standbys.md)
- [A standby without progress was not listed as a problem](bug-stuck-standby-is-no-problem.md)
- [Fulls that passed unreadable rows lost other cells, and reloaded the standby without end](bug-substituted-rows.md)
- [A region that reopened without the plugin caused no gap](bug-table-attribute-unloads-plugin.md)
- [A clone during a long full stopped the tenant's recovery point](bug-table-full-waits-for-running-full.md)
- [A table with its own master key stopped its tenant's fulls](bug-table-master-key-blocks-fulls.md)
- [A bulk load into a table named `sales２` stalled its RegionServer's tenants](bug-table-name-digit-stalls-server.md)
- [A tenant's token could fill the remote HBase](bug-tenant-restores-unlimited.md)
- [A tenant's token reported unprotected writes as protected](bug-tenant-token-healthy-after-promotion.md)
- [A tenant's token saw exceptions and repository paths](bug-tenant-token-sees-exceptions.md)
- [A token from a promotion restored old data after the failback](bug-tenant-token-stale-after-failback.md)
- [A tenant's throttle kept a revert from changing any row](bug-throttle-stalls-revert.md)
- [A used-up read throttle stopped a promoted tenant's backups](bug-throttle-stops-promoted-backups.md)
- [A truncated S3 listing was not retried](bug-truncated-s3-listing-not-retried.md)
- [A truncation after a split deleted files that snapshots, clones and capture needed](bug-truncation-deletes-split-parent.md)
- [A truncation removed a table's grants from the standby](bug-truncation-removes-standby-grants.md)
- [Agents that reached different servers exceeded `link.bandwidth`](bug-two-arbiters-exceed-bandwidth.md)
- [Two lost commit files deleted all of a tenant's backups](bug-two-lost-commits-delete-backups.md)
- [A revert overwrote a later write after another was repeated and undone](bug-undone-revert-hides-later-write.md)
- [`uninstall` missed a running agent of an earlier release](bug-uninstall-misses-older-agents.md)
- [A reinstall left no gap if the earlier plugin kept no counters](bug-uninstall-without-counters-leaves-no-gap.md)
- [The master's journal counted against no cap](bug-unread-journal-exceeds-cap.md)
- [A lost HDFS block stalled the baseline that should replace it](bug-unreadable-block-stalls-rebaseline.md)
- [A cell that HBase cannot read kept its tenant's fulls from completing](bug-unreadable-cell-blocks-fulls.md)
- [A failed read of the fences admitted changes after a proven drain](bug-unreadable-fences-admit-changes.md)
- [One unreadable snapshot stopped the pinned cap for all](bug-unreadable-snapshot-stops-pinned-cap.md)
- [Unsealed schema changes counted against no cap](bug-unsealed-ddl-exceeds-cap.md)
- [Daemons accepted storage whose answers they cannot trust](bug-untrusted-storage.md)
- [One cell of type `Maximum` gave a RegionServer's other tenants a gap](bug-untyped-cell-gives-all-tenants-a-gap.md)
- [A configuration update lifted the fence of a promoted tenant's source](bug-update-config-lifts-source-fence.md)
- [A configuration update during a major compaction made copies lack rows](bug-update-config-loses-purge.md)
- [Chunks of release 0.2.0 could not be repaired](bug-upgrade-prevents-chunk-repair.md)
- [A standby table of release 0.2.0 kept its row size limit](bug-upgraded-standby-keeps-size-limit.md)
- [One table attribute aborted every RegionServer of the remote site](bug-user-coprocessors-abort-remote-hbase.md)
- [An object that returned late broke `verify`](bug-verify-crashes-after-late-put-back.md)
- [`verify` printed `ok` while damage remained](bug-verify-ignores-damage.md)
- [`verify` of a promoted tenant skipped its earlier backups](bug-verify-name-skips-origin.md)
- [A crashed verification blocked an erasure](bug-verify-pin-blocks-erase.md)
- [Each version delete could scan a whole row under the region's lock](bug-version-delete-scans-wide-row.md)
- [A version delete uncovered a put that a compaction then dropped](bug-version-delete-uncovers-dropped-put.md)
- [Waiting requests for incrementals blocked the API](bug-waiting-requests-block-api.md)
- [A WAL entry that exceeded an agent's heap stalled every tenant](bug-wal-entry-must-fit-heap.md)
- [HBase's WAL replay brought back cells that backups lacked](bug-wal-replay-not-logged.md)
- [A WAL that was truncated just after its split lost writes without a gap](bug-wal-truncated-before-region-opening.md)
- [An unacknowledged alert was forgotten](bug-webhook-drops-unacknowledged-alerts.md)
- [One delete of 100,000 columns blocked its region for over 30 s](bug-wide-row-delete-blocks-region.md)
- [A collector whose clock was ahead removed a live pin](bug-wrong-clock-removes-pin.md)
- [A family with a ZSTD dictionary got no full](bug-zstd-dictionary-blocks-fulls.md)
- [A family with a ZSTD dictionary could not be restored where the dictionary exists](bug-zstd-dictionary-blocks-restores.md)
- [A family's ZSTD dictionary path aborted remote RegionServers](bug-zstd-dictionary-path-aborts-remote-hbase.md)
- [A burst of DDL gives gaps without any fault](bug-ddl-burst-gives-gaps.md)
- [A spool's rollback raised the times of unread writes without a gap](bug-rollback-raises-times-without-gap.md)
- [HBase's cleaner deleted the source's MOB values after a split](bug-source-loses-mob-files.md)
- [Calls to DataNodes spin, and agents never recover](bug-datanode-calls-spin.md)
- [Restores of a switched tenant failed, or became promoted tenants](bug-fence-logged-as-tenant-property.md)
- [A region's opening waited 10 s on a full spool](bug-opening-waits-on-full-spool.md)
- [After a failback to a rebuilt source, a new namespace inherited a dropped tenant's id](bug-rebuilt-source-ignores-drop.md)
- [A RegionServer reported a spool's rollback again half a minute later](bug-repeated-capture-loss.md)
- [Tenants stalled for half a minute when a paused server returned](bug-tail-close-starves.md)
- [With every agent down, a breach's webhook waited for an agent](bug-breach-alert-waits-for-agent.md)
- [A failback warns of removed changes although no client made one](bug-failback-warns-without-change.md)
- [A repair waited for the comparison slots of other tenants' fulls](bug-repair-waits-for-comparison-slot.md)
- [Abandoned writes made the NameNode refuse HBase's WALs](bug-abandoned-writes-abort-hbase.md)
- [Leaving FIFO compaction deleted live puts at the source](bug-alter-from-fifo-loses-puts.md)
- [An alter of a clone uncovered deleted and overwritten cells](bug-alter-uncovers-deleted-and-overwritten-cells.md)
- [`repository copy --as-of` ran out of memory](bug-as-of-copy-exhausts-heap.md)
- [`repository copy --as-of` succeeded without the tenants whose versions had expired](bug-as-of-copy-omits-tenants-silently.md)
- [A bulk load into a clone brought overwritten values back](bug-bulk-load-uncovers-overwritten-values.md)
- [A clock that was ahead hid the new primary's writes](bug-clock-skew-hides-writes-at-new-primary.md)
- [A clone under an older plugin lost puts](bug-clone-before-plugin-upgrade-loses-puts.md)
- [A clone exceeded a region limit that its source fitted](bug-clone-exceeds-region-limit.md)
- [A restore by cloning completed with a corrupt block](bug-clone-restore-completes-with-corrupt-block.md)
- [A colon in `node.name` stopped the recovery points of idle tenants](bug-colon-in-node-name-stalls-idle-tenants.md)
- [Concurrent folds of compressible frames exhausted a server's heap at every start](bug-concurrent-folds-exhaust-server-heap.md)
- [Overlapping repairs deleted a parity group](bug-concurrent-repair-deletes-parity.md)
- [A conditional write read an overwritten value of a clone](bug-conditional-write-reads-overwritten-value.md)
- [The second copy deleted a kept or held full without `--accept-loss`](bug-copy-accepts-lowered-keep-count.md)
- [A cut during an offline promotion lacked the source's writes](bug-cut-during-offline-promotion-lacks-writes.md)
- [The full of a damaged primary made the intact backups suspect](bug-damaged-primary-disproves-backups.md)
- [The unsent log of a deposed primary was confirmed and dropped](bug-deposed-primary-log-is-dropped.md)
- [`backup drops` hid a restorable time while another table had a gap](bug-drops-hides-restorable-time.md)
- [The source's id was healthy and current after a promotion](bug-earlier-id-is-healthy-after-promotion.md)
- [An erasure succeeded, and left the tenant's rows readable](bug-erase-leaves-fenced-remote-copy.md)
- [Excluded namespaces filled the heap while capture waited](bug-excluded-namespaces-fill-heap.md)
- [An export deleted another program's `_temporary` directory](bug-export-deletes-foreign-temporary-directory.md)
- [An export to a full local disk never ended](bug-export-to-full-disk-never-fails.md)
- [After a start on a copy from before a failback, the tenant stayed promoted](bug-failback-after-copy-stays-promoted.md)
- [`failback --timeout` did not apply to its switchover](bug-failback-timeout-ignored-by-switchover.md)
- [One failed switchover left every later promotion without a fence](bug-failed-switchover-disables-promotion-fence.md)
- [A fenced site with a missing store file could not rejoin](bug-fenced-source-with-missing-file-cannot-fail-back.md)
- [A forced promotion followed a growing log for ever](bug-forced-promotion-never-ends-under-writes.md)
- [A group log that was missing for 2 s stayed unreadable](bug-group-log-put-back-stays-hidden.md)
- [The held copy of a dropped namespace could not be promoted after a switchover](bug-held-copy-of-switched-tenant-cannot-be-promoted.md)
- [One history request ended a server](bug-history-of-long-qualifiers-crashes-servers.md)
- [A stale tombstone masked increments and appends](bug-increment-masked-after-switchover.md)
- [Invalid switchover and export requests got status 500](bug-invalid-requests-return-500.md)
- [`--keep-copy` during a rejoin reported a sync point that the source lacked](bug-keep-copy-during-rejoin-reports-false-sync-point.md)
- [After a key rotation, a lost repository made Tallow back up the stale standby](bug-key-rotation-invalidates-site-records.md)
- [One lost HDFS block stopped the second copy](bug-lost-block-in-audit-log-stops-second-copy.md)
- [One flipped bit in a pack and a server's crash lost a reported cut](bug-lost-pack-loses-confirmed-cut.md)
- [A master's backlog outlasted the NameNode's pause, and stopped capture](bug-master-backlog-outlasts-its-cause.md)
- [One tenant's missing key stopped the other tenants' promotions, holds and backups](bug-missing-key-blocks-other-promotions.md)
- [New namespaces at the remote site got no backup after an exercise](bug-new-namespace-unprotected-after-switchover-and-promotion.md)
- [An offline promotion accepted a source that its rejoin had not loaded](bug-offline-promotion-accepts-unloaded-source.md)
- [A reload deleted the only copy of the newest writes](bug-older-copy-overwrites-newer-standby.md)
- [A power loss after a standby's split lost rows below the sync point](bug-power-loss-after-split-loses-standby-rows.md)
- [A promotion during a switchover's activation lost writes](bug-promote-during-activation-loses-writes.md)
- [Promoting the old primary during a drain left no site writable](bug-promote-during-drain-leaves-no-writable-site.md)
- [A promotion reported no loss for a standby with a corrupt block](bug-promotion-accepts-corrupt-block.md)
- [Promoting the source during a rejoin dropped the promoted writes, and printed a bound of seconds](bug-promotion-during-rejoin-loses-promoted-writes.md)
- [A failback doubled a tenant's quota usage](bug-rejoin-snapshots-exceed-space-quota.md)
- [A cap breach at the remote site sent no alert](bug-remote-cap-breach-sends-no-alert.md)
- [With many standbys, the remote capture trailed by minutes](bug-remote-capture-trails-with-many-standbys.md)
- [The MOB cleaner removed the links of a renamed table](bug-renamed-mob-table-loses-values.md)
- [A historical file hid an import that was repeated after a revert](bug-repeated-import-hidden-in-historical-file.md)
- [Repeating `promote` erased a switched tenant's loss bound](bug-repeated-promote-erases-loss-bound.md)
- [A restored snapshot made the next switchover report a standby loss](bug-restored-snapshot-gives-false-standby-loss.md)
- [A revert's read spun the source's RPC handlers](bug-revert-spins-source-handlers.md)
- [A fenced site acknowledged writes of `processRowsWithLocks`](bug-row-processor-writes-pass-the-fence.md)
- [On S3, deleting folded packs stopped a server's recovery points](bug-s3-pack-deletion-stalls-group-commits.md)
- [Samples occupied every RPC handler during a slow WAL roll](bug-samples-exhaust-rpc-handlers.md)
- [A silent source blocked other tenants' promotions](bug-silent-source-blocks-promotions.md)
- [A slow group commit, or one of unknown outcome, reloaded intact standbys](bug-slow-commit-reloads-standby.md)
- [With HA, a slow NameNode executed none of Tallow's calls](bug-slow-namenode-executes-no-call.md)
- [Unread responses filled a server's heap](bug-stalled-history-clients-stop-server.md)
- [A standby's tombstones put the tenant over its space quota](bug-standby-tombstones-exceed-space-quota.md)
- [An export to a silent HDFS blocked every restore](bug-stuck-export-blocks-restores.md)
- [Wrong suspicions left a confirmed object with one replica](bug-suspicions-leave-one-replica.md)
- [The promotion of a switched tenant omitted the warnings about suspended attributes](bug-switched-promotion-omits-suspension-warning.md)
- [A switchover stopped all writes for its timeout if the target's capture was stalled](bug-switchover-drains-although-target-capture-is-stalled.md)
- [A requested full did not start again after a switchover](bug-switchover-drops-requested-full.md)
- [The switchover's dry run approved a tenant that could not switch over](bug-switchover-dry-run-misses-obstacles.md)
- [A switchover never ended if its namespace was dropped](bug-switchover-of-dropped-tenant-never-ends.md)
- [A switchover made a standby with a missing file the primary](bug-switchover-promotes-standby-with-missing-file.md)
- [A reported sync point went back over the tenant's idle time](bug-sync-point-goes-back-after-fold.md)
- [`tenant remove` broke the chain of a tenant that ran at the remote site](bug-tenant-remove-breaks-chain-of-remote-primary.md)
- [A tenant's token read a switchover's exception](bug-tenant-token-sees-switchover-exception.md)
- [`uninstall` made a standby at the source writable](bug-uninstall-ignores-remote-primary.md)
- [A put that skipped the WAL was never swept](bug-unlogged-ttl-put-is-never-swept.md)
- [`verify --deep` passed while the stored catalog or key was corrupt](bug-verify-passes-on-corrupt-catalog.md)
- [After a WAL stall, RPC handlers spun for ever](bug-wal-stall-leaves-handlers-spinning.md)
- [One silent DataNode of two stopped every recovery point for over 30 s](bug-silent-datanode-of-two-stops-recovery-points.md)
- [The end of one bulk load failed another's inspection](bug-concurrent-load-closes-inspection.md)
- [A standby's baseline omitted a tombstone that outlived the one above it](bug-baseline-omits-covered-tombstone.md)
- [The wait for the old primary's clock omitted cells and promotions](bug-clock-lead-bound-incomplete.md)
- [A table cloned from a later term lost live tombstones](bug-clone-from-later-term-loses-tombstones.md)
- [After a start on a copy that preceded a promotion, copied cuts were refused](bug-copy-lacks-standby-steps.md)
- [A pause was lost if the spool was emptied right after it](bug-emptied-spool-ends-unseen-pause.md)
- [A standby waited for an operator after a loss of the repository alone](bug-expired-loss-keeps-standby.md)
- [A fold dropped frames that an older copy of the repository had](bug-fold-drops-tail-of-older-copy.md)
- [A former primary hid puts once it was the standby again](bug-former-primary-hides-puts-as-standby.md)
- [A group commit that hung stalled all tenants of its server](bug-hung-group-commit.md)
- [A deposed applier's late write revived purged tombstones](bug-late-purge-record-revives-tombstones.md)
- [After a rollback of the repository, a fenced site became a standby again](bug-lost-fence-becomes-standby.md)
- [HA client properties in hbase-site.xml failed a promoted copy's bulk loads](bug-nameservice-in-hbase-site-fails-bulk-loads.md)
- [After an offline promotion, a purged tombstone hid new puts](bug-offline-promotion-hides-puts.md)
- [A raised limit gave backups a put that the new primary hid](bug-raised-limit-logs-put-below-stale-tombstone.md)
- [A region replica without a location blocked a switchover](bug-replica-without-location-blocks-switchover.md)
- [A returning source undid a promotion](bug-returning-source-undoes-promotion.md)
- [A new primary that was rolled back during its activation lost writes without an event](bug-rollback-during-activation-is-silent.md)
- [One slow HDFS call pings every DataNode](bug-slow-call-pings-every-datanode.md)
- [The slowest server lost every race to commit a full's chunks](bug-slowest-server-loses-chunk-commits.md)
- [A slow peer kept the agents on a server without the repository](bug-slow-peer-keeps-agents-on-server-without-repository.md)
- [An adopted tenant's standby stalled after its failback](bug-adopted-tenant-standby-stalls-after-failback.md)
- [Messages of the commands that change a primary misled](bug-command-messages-mislead.md)
- [The dev cluster's link outage spared the servers' connections to the source](bug-dev-link-spares-source-connections.md)
- [An early lease recovery hid a power loss](bug-early-lease-recovery-hides-power-loss.md)
- [The log enabled a standby table whose directory was lost, and the standby stalled](bug-enable-of-lost-table-directory-stalls-standby.md)
- [Expiry removed the last copy of unreadable rows and of damaged objects, and could not free a full store](bug-expiry-removes-last-copy.md)
- [A tenant could not fail back once the source had ended its id](bug-failback-impossible-after-deposed-source-is-dropped.md)
- [A tenant that had failed back to a rebuilt source lost its id with the spool](bug-failed-back-tenant-loses-id-with-spool.md)
- [A site's first promotion reported log from before its capture as lost](bug-first-promotion-reports-old-wal-as-lost.md)
- [A full repository blocked the promotion of a tenant that had switched over](bug-full-repository-blocks-promotion-after-switchover.md)
- [A full capture shard discarded the log of a small tenant that had not filled it](bug-full-shard-discards-log-of-small-tenant.md)
- [A small pack's hung write held the lock of all group commits](bug-hung-pack-holds-commit-lock.md)
- [A server's death during a clone blocked the tenant's erasure for 12 hours](bug-kill-during-clone-blocks-erasure.md)
- [Under a backlog, the same tables never got a snapshot](bug-later-tenants-never-get-snapshots.md)
- [One lost checkpoint or commit made a catalog unreadable, and `verify` accepted a missing catalog](bug-lost-catalog-object-loses-backups.md)
- [One lost commit or checkpoint of a group log lost up to 16 minutes of log](bug-lost-group-commit-loses-confirmed-cut.md)
- [A standby that lost a WAL stayed healthy](bug-lost-remote-wal-leaves-standby-healthy.md)
- [One tenant's missing catalog page stopped a server's reports](bug-missing-page-stops-reports.md)
- [Between the servers' and the agents' upgrade, a promotion never fenced the source](bug-old-agents-disable-promotion-fence.md)
- [An older repository reloaded a former primary that no applier had written yet](bug-older-repository-reloads-former-primary.md)
- [A command reported the primary of an older repository](bug-older-repository-reports-false-primary.md)
- [A paused writer confirmed frames in a log that its tenants had left](bug-paused-writer-confirms-into-lost-log.md)
- [Several unsealed large WAL entries exhausted a restarted agent's heap](bug-pending-large-entries-exhaust-agent-heap.md)
- [The gap of a power loss began at an earlier opening](bug-power-loss-gap-begins-at-opening.md)
- [A promoted tenant's baseline began again when its server restarted](bug-promoted-baseline-restarts-with-server.md)
- [A source that was promoted during a rejoin lost its name to the promoted copy's id](bug-promoted-source-loses-name-to-branch.md)
- [A promotion that was reported as refused took a fenced site](bug-refused-promotion-takes-fenced-site.md)
- [A row processor that refused its write gave its table a gap](bug-refused-row-processor-causes-gap.md)
- [`check --site remote` accepted a spool outside the encryption zone](bug-remote-check-misses-plaintext-spool.md)
- [A space limit that was removed just after a change of primary returned](bug-removed-space-limit-returns.md)
- [One restored MOB table kept every tenant's dropped MOB files](bug-restored-table-keeps-dropped-mob-files.md)
- [A standby's snapshot hung on a lost file, and blocked the table's reload and promotion](bug-snapshot-blocks-reload-of-damaged-standby.md)
- [The source reported capture losses of tenants that ran at the remote site](bug-standby-site-reports-capture-loss.md)
- [`status`, the dashboard and the webhook omitted or misnamed seven things](bug-status-misleads-in-small-ways.md)
- [A stray file stopped jobs](bug-stray-file-stops-jobs.md)
- [One offline standby region stopped the remote HFile cleaner and every tenant's snapshots](bug-stuck-standby-snapshot-stops-hfile-cleaner.md)
- [A switchover waited without limit for a lost site](bug-switchover-outlasts-timeout.md)
- [After a rollback, the next server confirmed a frame that had no pack](bug-takeover-confirms-frame-without-pack.md)
- [`tenant pause`, `rebaseline` and `remove` reported an effect that they did not have](bug-tenant-commands-ignore-remote-primary.md)
- [A tenant that was created during the remote master's start got no standby](bug-tenant-created-during-master-start-gets-no-standby.md)
- [A tenant that was newer than the second copy could not be promoted](bug-tenant-newer-than-copy-cannot-be-promoted.md)
- [A lost block of a store's file list kept an intact region offline](bug-unreadable-file-list-keeps-standby-region-offline.md)
- [A power loss's gap begins at a region's opening, before the writes that survived](bug-power-loss-gap-begins-at-an-opening.md)
- [A cloned or restored MOB table loses its values](bug-cloned-mob-table-loses-values.md)
- [On a versioned SeaweedFS bucket, every commit log stops after about 1,000 names](bug-versioned-bucket-hangs-commits.md)
- [A server's clock error during a promotion outlasts its correction](bug-server-clock-error-stops-promoted-backups.md)
- [A standby was backed up as the primary while a recovery waited](bug-standby-is-backed-up-while-recovery-waits.md)
- [A crash reloaded a standby that has in-memory compaction](bug-in-memory-compaction-gives-false-wal-loss.md)
- [Servers could not reach a rebuilt source until its ZooKeeper had caught up](bug-rebuilt-zookeeper-refuses-servers.md)
