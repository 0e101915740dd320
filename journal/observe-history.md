# History of recovery points, and the remote link state

## Compliance

The catalog's `target_missed` events cannot carry a report: a tenant keeps 200 events, and no event is written while every server is down, which is when all tenants miss.

| Option | Outcome (estimated, not built, except the last) |
| --- | --- |
| Count samples inside the target | Downtime has no samples, and so reads as 100% |
| Keep raw samples | 259,000 objects a month at 10 s |
| Derive it from the backups' completion times | The recovery point advances with the log, not with backups, and expiry erases the record |
| Fold samples into hourly periods of miss intervals (chosen) | 720 objects a month. The recovery point is held constant between samples, so downtime needs no special case |

Computing a report on 400 tenants and 30 days (720 periods, 3.1 MB, synthetic samples, local files) took 1.8, 0.8 and 1.1 s on a heavily loaded machine.

A period is rewritten under a new name at each sample, and the longest version wins. That needs no lock. A recorder that was paused would have overwritten good history with a long miss, so after two intervals without a sample it reads the newest period again.

## The remote `link.up` stayed true 20 s into an outage

The remote site derived it from the agents' last reports. To keep reports under 0.1% of the link, their interval grows to 30 s on a slow link or with many backlogs, and each is valid for two intervals plus 8 s: up to 68 s. No report can announce an outage. Each server now publishes every second whether it has heard an agent within `link.timeout`, which the keepalives answer at no extra cost.

## Plugin faults in tenant states

Marking every tenant for every fault would turn one paused RegionServer into 400 stalled tenants. So a fault that a plugin reports stalls all tenants, and a process that does not answer only explains the stall of the tenants that it blocks.
