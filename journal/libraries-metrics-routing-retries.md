# Libraries for metrics, routing and retries

## Problem

The metrics' text, the API's routing and several retry loops are written by hand. A maintained library
is better wherever it removes code and leaves the documented behaviour as it is.

## Trials

Each was a port of the real classes, counted with imports. The ports were not run against the test suite.

| library | ported | lines | jars added | verdict |
| --- | --- | --- | --- | --- |
| Micrometer 1.17.3 | `Metrics` | 184 to 174 | 11, 3.6 MB | Rejected: it changes the output. |
| Javalin 6.7.0 | `ApiServer`, `Route` | 333 to 305 | 21, 5.8 MB | Rejected: it conflicts with Hadoop. |
| Failsafe 3.3.2 | a daemon's start, two link requests, a namespace change | 58 to 76 | 1, 0.1 MB | Rejected: it adds code. |

**Micrometer.** The metrics are a view of one status report, so each scrape needs a new registry, and
nearly all lines name a metric either way. It prints `1.0` for `1` and `1.23456789012E11` for a byte
count, and sorts the labels. Prometheus accepts that, but a script that matches lines does not. For
4,000 tenants, a scrape of 40,000 gauges took 404 to 445 ms of CPU time, against 18 to 30 ms for
appending the same lines (the last three of twelve rounds, on a loaded machine).

**Javalin** replaces the matching of paths and the splitting of queries. Authentication, auditing and the
refusal of unknown parameters stay. The port also lost the limit of 30 s for a whole request, because
Jetty's timeout is for an idle connection. It needs Jetty 11 and SLF4J 2, and the daemons' class path has
Hadoop's Jetty 9.4 and SLF4J 1.7 under the same package names.

**Failsafe** wraps checked exceptions, so it needs an adapter of 24 lines, and a policy is as long as the
loop that it replaces. Most retries are no loops at all: a job computes its next deadline from `Backoff`
and the injected clock, which the simulation controls.

The trial showed that the two link requests had the same loop. They now share `LinkClient.callWithRetries`.
