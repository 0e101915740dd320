# A switchover that fails after its drain

Part of [either site as primary](either-site-plan.md). [The internals](../docs/internals/standby.md#terms) describe the result.

## Problem

Once the drain had ended, nothing could cancel a switchover. The target's capture still had to report, and its copy had to get its attributes and quotas, which takes two DDL procedures and two calls of every region.
A link that failed in those seconds left no site writable until an operator came.

## Options

| option | verdict |
| --- | --- |
| Promote the old primary after a timeout | A target that does not answer may be writable for its own clients. |
| Leases at the sites | Every server's outage would then stop the clients. |
| Wait for the target's capture within the drain | The log's end moves with each idle range, so a slower clock would never pass it. The copy's preparation would stay outside. |
| A tentative term, which no site gets, and a commit that confirms it | Chosen. It costs one commit while writes are stopped. |

The next term replaces a tentative one, so a cancellation continues the old primary's log, without a gap or a baseline. The segment up to the boundary is appended only at the confirmation: otherwise it could cover the old primary's next commit time.
A cancellation reloads the standby, because the preparation deletes its marks. The confirmation needs the epoch of its own preparation, or a slower server could give a writable copy an applier's fence.

What remains is one request to each site. No protocol can time that out safely with two sites.

## What the simulation showed

The first model of the preparation set the standby's mark to zero, and `OnlyCopySurvives` failed: after a rollback of the repository, the standby no longer looked ahead of the log. The real applier also compares the fence's epoch, which the preparation raises, so the model now keeps that evidence.
Reading the real check for that showed a difference: it needed a standby that follows the log. A remote site that returned to the middle of a rejoin would have loaded the source again, over the only copy of the later writes. A source whose mark is beyond the running load is now fenced too.

## Without the remote site

The plan had left `promote --offline` for later. Reading the runbooks showed what that meant: if the remote site was destroyed during an exercise, the only surviving copy stayed read-only, and the kill switch does not lift a role.
The coordinator already handled a record without a valid tag (R8). The command now writes one. Accepting it must take the term's number from that record, or a later term's sequence ids would lie below the source's (R1).
On a dev cluster with its server killed, the command made the source writable. The restarted server fenced it again; after `promote --to source --keep-copy` and a rejoin, both sites had every row. A new, empty remote site was not tried.

## Other changes

| problem | change | rejected |
| --- | --- | --- |
| The standby's log crossed the link to the source uncompressed. | Cell blocks and row reads use Deflate at level 1, and the budget counts the compressed bytes. | HBase's RPC compressor skips coprocessor calls. Zstandard is not on every RegionServer's class path. |
| Nothing expired while the source was lost. | For a tenant at the remote site, the bound goes on with the servers' monotonic clocks. | Trusting the remote log's times: one wrong site clock [had expired other tenants' backups](bug-promoted-tenant-lifts-clock-bound.md). A tenant that had switched over still lifted that bound, which is fixed. |
| A promotion waited 4 s for a silent source in each step of each tenant. | After one timeout, reads of that site wait 200 ms until it answers. | |
| `default` cannot return to a rebuilt source that gave it a new id. | The source takes the id from a fenced record too, so agents that start after the servers' first contact use the old id. | Handing the tenant over to the new id: two catalogs would change without a common commit, and both would claim the sites' records meanwhile. The issue stays open for agents that start earlier. |
