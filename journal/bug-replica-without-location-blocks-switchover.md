# A region replica without a location blocked a switchover

- **Found by:** an independent tester (a model), before any release had it.
- **Symptom:** With a disabled, restored table that has two replicas, a switchover stayed in `draining` until its timeout.
- **Cause:** The [read of the drained regions' sequence ids](bug-clone-from-later-term-loses-tombstones.md) threw at the null that HBase returns for a replica without a location.
- **Fix:** It skips those. A secondary replica assigns no sequence id.
- **Cost:** None.
- **Test:** `RoleCases.siteReportsTheSequenceIdsOfADisabledCloneFromALaterTerm`.
