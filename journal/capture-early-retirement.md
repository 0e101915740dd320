# A dead server retired with unread entries

## Problem

A change to the repository's requests shifted the simulation's schedule, and seed 1175 then lost five
writes without a gap. The change was unrelated. A trace of the shard's commits showed a dead server's
cursor that was both backlogged, at entry 27 of 33, and finished.

A pass decided "no backlog" from "this server does not limit the progress time". The progress time is
at most the time at which the pass began. This pass had paused, so the entries that it read were newer
than that, and the backlogged stream limited nothing. An agent whose clock is behind the RegionServer's
reaches the same state. The same test ended the hold of a bulk load too early.

## Decision

The pass asks the cursors whether they are backlogged. One seed in 2,000 found the fault, and earlier
schedules had not, so `ShardSpaceTest` has the history as a direct test, which fails without the fix.

## A lost opening

Two other seeds showed a row's writes out of order just after a gap. In seed 1321, the deleted WAL held
the opening of a merged region. Without it, that region's entries were not raised above those of its
parent, whose server's clock was ahead. Raising every epoch that has no opening was rejected: nothing
waits for the predecessors of such an epoch, so its times could change after they were sealed. Capture
now adds an opening for an epoch that first appears within an hour of a loss on its server.
