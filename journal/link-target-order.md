# Ordering backlogs by target

## Problem

Backlogs went smallest first, and any queue under 15 s of the link counted as caught up. A tenant outside a 30 s
target therefore waited behind tenants inside 60 min targets, and nothing bounded the wait of the largest.

## Options

| order | verdict |
| --- | --- |
| Earliest deadline first | With equal targets this is oldest first, which tripled the median in link-scheduling.md. Not built. |
| All tenants outside their targets before all inside | Keeps every small tenant at the edge of its target for the hours that the largest needs. Not built. |
| **Fewest bytes to be back in target; a backlog inside its target counts 1,024-fold** | Chosen. Shortest-first minimizes the summed time outside targets, and tiny backlogs still finish. |

Priority is strict among backlogs. It does not displace tenants that only keep pace, since one tenant's backlog must
not move another outside its target. The bound on waiting promotes one whole segment, not a share of bytes: a share
would leave hundreds of half-sent parts in the servers' buffers.

## The mistake that the forecast found

`CatchUpOrderTest` compares the forecast with a simulated catch-up of 40 tenants with four targets and two
priorities. A tenant of high priority was predicted in target after 380 s and took 528 s. The forecast was right and
the schedule wrong: a tenant that was promoted for one segment kept its rank for everything that it had read ahead.
The shipper now reads only the bytes that a rank applies to, and that tenant takes 384 s. All 80 forecasts are within
10% plus 15 s. The forecast assumes constant rates, and does not foresee a backlog's reduction to its net changes.
