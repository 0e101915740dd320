# Copies applied an alter before the source's regions had reopened

**Symptom.** `VERSIONS` went from 3 to 1. A cut while a region had not reopened restored one version of its rows, and
the source showed three. With `REOPEN_REGIONS => false`, that held for every later cut and for the standby, without a
report. A lowered `TTL` or `MIN_VERSIONS` did the same.

**Cause.** The journal recorded the alter before HBase began to reopen the regions. A region reads by the descriptor with
which it opened, and a copy has one descriptor for all rows.

| option | result |
| --- | --- |
| A gap until every region has reopened | Ordinary alters would get one. After an alter that reopens nothing, the tenant would have no new recovery point for as long as one region stays open. |
| Limits for each key range in the log | Exact, but a restored table cannot have them, and the resolver, the standby and fulls would all need them. |
| The master tells open regions to apply the new limits to reads | The plugin would hide tenants' cells by an RPC that races with openings. Not built. |
| Refuse `REOPEN_REGIONS => false` | Fails a request that stock HBase accepts. |
| Always reopen, and journal lowered limits at the end | Chosen. |

**Fix.** `ReopeningAlters` makes an alter that changes what reads return reopen its regions. The journal first gets the
descriptor with the higher of each limit. It gets the final one when the procedure has ended: before the reply to the
client, before any other record, and before a sample. A record in the spool lets a new master do that.

So a cut before the acknowledgment has every version that any region showed, and one after it equals the source. In
between, a region that has reopened shows less than the cut has. The alter is not acknowledged then, so the cut may omit it.

**Cost.** A second alter of the standby's table. A reopening that the operator had declined, in HBase's own batches.

**Not covered.** A dropped family and a change of `KEEP_DELETED_CELLS` still take effect when the reopening begins. After
a change of master, the final descriptor follows the procedure's end by up to one capture pass.

No descriptor is exact while only some regions have reopened. Dropping the family at the end would give a cut the cells that
a reopened region no longer shows, and a snapshot in between would lack a family that the log has. Today's cut is the
source's state with the running alter applied, and every cut before the request has the family. A gap would cost each
drop a table full. `ReopeningAltersTest` is expected to fail.

**Test.** `MasterJournalIT` blocks a region's close, also across a restart of the master, and requests an alter without
a reopening. `TableChangeIT.cutKeepsTheVersionsOfARegionThatHasNotReopenedWithALowerLimit` restores such a cut.
