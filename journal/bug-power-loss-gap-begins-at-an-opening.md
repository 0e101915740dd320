# A power loss's gap begins at a region's opening, before the writes that survived

- **State:** [Fixed since](bug-power-loss-gap-begins-at-opening.md). No wrong answer: cuts that could be restored are refused.
- **Found by:** an independent tester (a model), by reading `SealPlan.findLoss`.
- **Symptom:** The gap of a [lost WAL tail](bug-power-loss-takes-uncaptured-writes.md) should follow the last write that survived. It begins at the tenant's first opening that was not sealed. If the agents were down before the power loss, one region move ends the tenant's chain there, and the rest of that outage's cuts are lost.
- **Cause:** `findLoss` moves every loss back to the first unsealed marker that begins an epoch, because lost entries may have had to precede it. `StreamRead.append` also inserts such a marker for a surviving entry whose epoch has no mark, which is so after an idle hour: it treats the read's loss as if it preceded the read's entries.
- **Why it is open:** The rule cannot simply skip lost tails. A region that reopens after the crash, on a server whose clock correction is too large, gets a provisional time before the tail's, and its cuts would lack the lost writes. A fix must tell the openings that precede the tail from those that follow it. For the inserted marker, it is enough to set the loss mark after the entries of a read whose losses all follow them.
- **Tests:** Two tests of `TailLossSealingTest` are expected to fail. `gapFollowsTheSurvivingWrites` leaves out their triggers, and passes.
