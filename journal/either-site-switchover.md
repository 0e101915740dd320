# The switchover

Steps 5a and 6a of [either site as primary](either-site-plan.md). [The internals](../docs/internals/standby.md#terms) describe the result.

## Problem

`PrimaryCoordinator` ran only against models, whose capture starts a queue at the term's boundary and whose applier follows the record. The real capture and applier knew no terms.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| How is a deposed site's log refused (R2)? | By the site that sent it, which a server knows from the channel. The server gives a frame its term, and the tail refuses a stale one. Capture, the spool and the shipper did not change. | Terms on shipments, as planned: every queue would need the term of each range, and the source could claim any. |
| What happens to a standby's own log? | It is confirmed as far as the primary's log reaches, which is safe with any cached state. | Confirming all of it: a server that has not yet seen the new term would drop that term's first writes. |
| Can the new primary's first writes fall below the boundary? | The target's capture must have sealed past the boundary before its regions open. | Comparing clocks with the barrier, as the model does: the old primary's idle ranges go on extending the log after the barrier, and commit times lag the clock. |
| When does the target's capture start? | In a preparation that stops no write. Its first idle range proves that the queue is registered, selected and without a loss. | A barrier, which proves none of those. |
| How do all servers learn which namespaces to capture? | From the site's records, which a request writes first. | Polling every catalog from every server. |
| Who resumes a copy's attributes and quotas? | The promotion's code, under a new epoch, just before the record. The settings come from the repository, because a drained site has stored none. | |
| A forced promotion of a tenant with a record | It keeps its id. The applier's choice of the copy is reused, and only its last step differs. | A branch: the record would have to be removed, and made again after the failback. |
| What keeps a fenced site's own writes in a rejoin? | Snapshots at that site. | A side history in the repository, which is step 7. |
| A writable source in a greater, authentic term, after the repository lost that term | It stays primary. The source cannot forge that record. | Asking an operator, as the audit proposed: both sites would stay writable meanwhile. |
| Under which id does a promoted copy fail back? | The source's. A rejoin gives that id a forced term of the remote site, and ends the branch. The queue, tokens, retention and side history need no change. It costs one more baseline, without downtime. | The branch's: the source's queue would have to change its id, and the tenant's tokens would stay invalid. |

## What went wrong

An independent tester (a model) lost no write in 23 switchovers under faults. It found these, all outside the drain:

| history | result | fix |
| --- | --- | --- |
| A table is `READONLY`. | HBase's flush procedure repeated for ever. | Each region is asked directly. |
| The standby's queue has a gap. | It discarded until a baseline that never came, so no switchover could end. | A standby's queue admits its log again by itself. |
| The source is rebuilt. | It could not store a record without the namespace. | A record may precede its namespace. |
| The deposed source creates the namespace again. | The remote primary counted as dropped. | It has no successor, and keeps the name. |
| The repository predates the first switchover. | A promotion reported success, and the copy stayed read-only. | Servers look for records that the catalog lacks. |

By reading: after the repository lost a switchover, it took the standby's idle range for the log. A recovery now turns that into a gap.
A promotion first took 33 s, because HBase's client waits that long for a lost site. A read of a site now ends after 4 s.

## Measurements

`tallow bench switchover --round-trips 2` ran once, with 48 regions and 100 MB, at a load average of 110 to 170 on 32 cores. Writes stopped for 15.2, 11.0, 9.7 and 10.6 s, and none was lost. With 5 regions, eight switchovers took 3.3 to 7.3 s.
In the first two, closing the old primary's regions took 5.6 s, and the drain 2.5 to 4 s. Activating the target took 9 to 10 s, in which regions became writable one by one. An idle machine, 2,000 regions and a second size are not measured.

## Open

- A tenant that has switched over cannot rejoin a source that has given its namespace a new id, unless that namespace is dropped. `default` cannot be dropped, so it stays at the remote site after the source is rebuilt. A way: hand it over to the new id, as a branch is.
- Compression and the activation's timeout came [later](either-site-activation.md).
- [Where the time goes](either-site-downtime.md) has later measurements.
- The log of a site that is not primary is retried with a backoff of up to 16 s, which can delay the first recovery point after a long activation.
