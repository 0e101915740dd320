# Work leaves a slow agent

## Problem

Shards and tenants followed membership alone, and every tenant waits for the slowest shard. [At full size](scale-time-breakdown.md), an agent that lost 57% of its CPU time made the worst tenant 75 s old.
An agent that was stopped for 200 ms of every 300 took 1.5 s a pass against 0.3 s, and the worst tenant was 12 to 20 s old. Hosts that lose 25% are normal there, and should move nothing.

The limit is the time to notice, plus a fence, a pass and a replay: about three commits and two reads, or 1 s.

## Options

| option | verdict |
| --- | --- |
| Repeat a late pass on another agent | Not built. The slow agent would still hold batches and seal its tenants, and each repetition fences the other's pass. |
| Move whatever is late, and move it back if it stays late | Not built. A slow RegionServer, a hung DataNode and the largest backlog all look like that, and a takeover then loses the pending samples and costs a replay. |
| The others vote on a member | Not built. They would need a protocol to agree, and know less than the member. |
| **A member measures its speed and its delays, and reports both with its heartbeat** | [Chosen](../docs/internals/capture.md#a-slow-agent). The heartbeat's thread builds the report, so a member is either silent or reports. All members derive the same owners from the same reports. |

Speed is the fraction of timer ticks that ran, which no input changes. A mean response time was rejected on paper: one collection of 100 ms a second would double it, and follows the work to the next agent.
Leaving out one of N agents at speed s lowers the greatest load whenever s < (N - 1) / N, so 0.6 is right at any load from three agents on.

## Measurements

One machine with 32 cores, at a load average of 90 to 180 from other work. Six agents, six shards, four RegionServers, 60 tenants at 12 MB/s, default intervals. The remote site's report is read four times a second; figures are the worst tenant's age.
An agent needs 0.2 to 0.4 of a core here, and a round trip costs nothing, so a third of the speed does far less harm than at full size.

| fault, for 15 to 30 s | before (81750338): median; maximum | after | work moved after |
| --- | --- | --- | --- |
| the busiest agent shares one core with five spinning processes | 12.8; 23 s and growing | 1.0; 6.2 s | 4 s |
| the same again | 16.9; 29 s and growing, from 8 s after a slow restart | 1.0; 6.7 s | 4 s |
| stopped for 200 ms of every 300, with little work | 1.1; 2.4 s | 1.3; 2.1 s | never |
| the same, an agent whose passes then took 1.2 s | | 0.8; 3.3 s | 5 s |
| stopped for 2.9 s of every 3 | 47 to 61 s with two agents | 1.2; 6.8 s | 3 s |
| all six stopped for 200 ms of every 300 | | 1.2; 1.8 s | never |
| one killed | | 0.9; 4.7 s | |

- The last four rows are single runs, of builds from before the rule of four late reports.
- **A third pair of the first row is invalid.** At a load average of 280, both builds began 30 to 50 s behind from their restart. The new one moved the work after 8 s, but its worst tenant reached 93 s before it fell, for a cause that was not found. A deliberate backlog of 35 s beside the same fault was gone after 19 s.
- Two later runs of the first row began 10 and 17 s behind, at load averages of 190 and 320. The work moved after 3 to 4 s, but the worst tenant stayed at 7 to 10 s for 24 s, and reached 26 s in the other.
- Ages were normal 2 to 4 s after a move. With a stopped holder, 2 s of that is the timeout of reads from it, although its batches were stored sooner. A return, 15 s after the fault's end, gave at most 1.9 s.
- With two servers that captured four switched tenants, one stopped for 2.9 s of every 3, those tenants were at most 5 s old, and restored exactly.
- With three agents that were made slow in turn, through region changes, a full and an outage, 9 checks of restores and standbys found no wrong row in 436,723.

## What else had to change

| finding | change |
| --- | --- |
| A successor whose fence lost to the former owner's last pass waited 10 s for a pass that never came. | Only a second conflict waits. |
| Dealing by the number of members moved most shards when one left. | Only a slow agent's shards move. |
| In the simulation, a slow agent spent 10 s in a step that was not timed, and its passes never began. | An operation counts from when it is due. |
| A starved agent read its own report 3.4 s after the others, and owned its shard until then. | It applies the report when the write returns. |
| An agent that had recovered, and waited to return, kept a slower one from leaving. | The rank follows large changes of speed. |
| After all agents were paused, each compared itself with reports from before the pause. | Such a slowdown ends with the others' next reports. |
| `status` took several seconds, because the server asked the slow agent. | The health check says `slow`, and clients prefer the others. |

## At full size

The first version made matters worse there: **every move and every return stopped all tenants for 12 to 25 s.** The new owner stored the former owner's 10 to 30 batches at once, between two passes, and replayed their ranges of 20 RegionServers one at a time, at 50 to 150 ms each.
One machine, with one RegionServer in a shard and no round trips, hid that. An agent at 69 to 74% of the others' speed also left and returned within 15 s.

- A replay reads all streams concurrently, and is only the fallback for a fetch from the holder.
- A takeover stores nothing while the former holder answers. It then costs a fence, and one request after each pass.
- The threshold of 0.75 applies only to servers.

The measurements above precede these three changes.

## Cost

Each agent wakes one thread 500 times a second, and each heartbeat has about 200 more bytes. An agent that resumes from a pause of 2 s or more stays without work for about 15 s, which `status` shows as a problem.

## What stands in the way

- Speed is averaged over 4 s, so a third of the speed takes 3.6 s to show. A shorter average would move work after single pauses.
- How the ticks respond to a hypervisor's stolen time was not measured here.
- An agent that is slow only under load, as with a CPU quota, returns and leaves again, at growing intervals.
- A new process owns its share before its first pass: a restart gave 6.8 s.

## A silent host

One run of `bench ci --rate 1MB/s --agents 2 --peak-faults 130s --faults host-silent`, with logs, had a worst age of 14.1 s at the start and 9.8 s at the return.

- **At the start,** the agent that took over a shard waited 5 s for the silent master's clock, as in a first pass, although it had a connection. It now waits 1 s. A second run had 12.4 s before that change and 5.8 s after it, but the later build also had other changes to passes.
- **At the return,** the RegionServer aborted and closed its WAL, while no master was active to fence it. A closed WAL of an unfenced server may have an unlinked successor, so there is no stored sample, and its tenants wait for a master. This is open.
