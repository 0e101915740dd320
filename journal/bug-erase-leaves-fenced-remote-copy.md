# An erasure succeeded, and left the tenant's rows readable

- **Found by** independent testers (models), on a cluster. The second case is `erase-leaves-rejoin-snapshots`.
- **Symptom.** After a forced promotion without a rejoin, the fenced site kept all tables. After a rejoin, its snapshots kept them. The command printed "Erased".
- **Cause.** Erasure dropped only a copy that an applier may claim, only at the remote site, and did not check the result.
- **Fix.** `SiteEraser` makes a fenced copy a standby, drops it, deletes the rejoins' snapshots, and fails if the namespace remains. It also runs at the source if the remote site has ever been primary. A site that is still writable refuses the erasure before anything is deleted. An erasure whose trash fails no longer reports success.
- **Cost.** Erasing a tenant that has run at the remote site needs the source's HBase.
- **Not covered.** A rollback of an HBase that brings back a fenced copy or a snapshot after the erasure.
- **Test.** `StandbySyncIT.erasureDeletesAFencedCopyAndTheSnapshotsOfARejoin`.
