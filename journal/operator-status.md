# Status without reading every commit log

## Problem

`status` must answer within 1.5 s at 4,000 tenants, from either site, and with every process of a site down. Reading each tenant's commit log costs at least one listing per tenant and site, and would make every process hold every catalog.

## Options

| Option | Verdict |
| --- | --- |
| Read every commit log on each request | 8,000 listings per request. Kept for up to 64 tenants, for one named tenant, and for tenants whose report is older than 10 s |
| Ask every process over HTTP | One paused process delays every request, and nothing is left when all are down. Not built |
| Each owner publishes its tenants' reports as one advisory object per second | Chosen: a request reads one object per process |

The third falls back to the first for outdated reports, so the command line runs the same code against HDFS when no process answers.

Events are not published: 200 per tenant would make the objects large. A report holds the time of the tenant's newest event, and the newest N events lie in at most N tenants.

## States

A tenant is healthy only on evidence: a live chain whose end is recent. The difference between catching up and stalled needs the time of the last advance. It is carried from each published report to the next, so any reader has it and it survives a restart.

At first every lagging tenant without progress was stalled. The demo showed that this mislabels a normal recovery, in which most tenants wait behind smaller backlogs. Such a tenant is now catching up while some log arrives; the smallest backlog never is, so a segment that always fails still shows as stalled.

The catch-up time was first derived from the decrease of a tenant's own backlog. That gives nothing for a tenant that waits behind smaller backlogs, so it now comes from the link scheduler's order.

## Measurements

4,000 idle tenants with one full each, in a local file store, with one process serving both sites. The machine had 32 cores and a load average near 100. HDFS and long catalogs are not measured.

| Operation | Seconds |
| --- | --- |
| Publishing 4,000 remote reports | 0.05 to 0.09 |
| `GET /v1/status` (1.9 MB) | 0.23, 0.15, 0.10 |
| `tallow status --json` | 2.44 (first request), 1.40, 1.47 |
| `tallow status TENANT` | 1.09 |

The JVM's start dominates: `tallow status` on an empty cluster takes 0.96 to 1.04 s. A class-data archive reduced that to 0.62 to 0.81 s. It is not used yet, because it must be created again after every build, which took 2.8 s.
