# The seal interval

## Problem

A longer `log.seal-interval` makes fewer and larger objects, which should compress better, and an
older recovery point. The default of 12 s had not been compared with anything.

## Measurement

One dev cluster, 40 Zipf tenants, the mix at 4 MB/s for 24 s per value, a cap large enough that no
shard sealed early, and a load average of 30 to 55. Each value ran once, with its own seed. Files are
all those that a NameNode closed from the start of the traffic until every tenant was current,
commits and status included. No restore was checked in these runs.

| interval | worst age | median age | link bytes per raw byte | files at the source | files at the remote site |
| --- | --- | --- | --- | --- | --- |
| 1 s | 3.8 s | 2.1 s | 0.443 | 3,059 | 3,620 |
| 4 s | 4.8 s | 2.1 s | 0.448 | 1,361 | 1,179 |
| 12 s | 13.0 s | 5.3 s | 0.434 | 967 | 613 |

The expectation that link bytes decide was wrong for this mix: they differ by 3%, and not in order,
so the share of blobs that each seed draws matters as much. The file count differs three- to sixfold.
With 400 tenants and 2 s, thread dumps of the agents and servers showed mostly threads creating HDFS
files.

## Decision

12 s stays. It keeps the age under half of the 30 s goal, and 400 tenants at about 33 seals a second.

At 1 kB/s per tenant the interval does decide link bytes; encoding-link-bytes.md has that measurement.

## The worst age, and takeovers

At the reference load the worst age was 22.7 s against a target of 20 s, in 4 of 180 samples. With one
agent paused it was 44 s against 30 s. The bound without a fault is the interval plus the time to capture,
seal, send and commit. Reading the code showed three further waits:

| wait | size (computed) | change |
| --- | --- | --- |
| A tenant was due by the clock. If a region move or a silent agent held its resolved time then, the rest of its log waited for the next tick. | up to 12 s | It is due when its resolved time passes the tick. During a stall, it is sealed every 15 s. |
| Each shard had its own phase, and the oldest sample sets the resolved time. | up to 2 s | Passes start at multiples of `capture.interval`. |
| The session timeout | 15 s | 6 s, which the dev cluster and the fault campaign always used |

None adds a segment in steady state. The bound through a pause is now the usual age of 15 s, plus 6 to 9 s
until ZooKeeper's tick expires the session, plus one pass and the successor's first reads.

| option | why not |
| --- | --- |
| A phase for each tenant, which removes an agent's burst | An agent's small tenants share their reads of the batches, and would read them up to six times. |
| An interval of 10 s | A fifth more segments, and their calls already miss their target. |
| Suspecting a peer from missed heartbeats | It needs a second membership that agrees with the first, to gain 2 to 3 s over a shorter session. |

One run after the changes, on a busy machine, with 4 agents, 4 servers, 400 Zipf tenants at 0.6 MB/s and default
settings. Each process stayed paused, and each period lasted 25 to 35 s.

| period | worst age | worst standby lag |
| --- | --- | --- |
| no fault | 15.1 s | 16.3 s |
| an agent paused | 24.2 s | 24.2 s |
| then a server paused | 20.4 s | 22.6 s |

The changes were not timed apart, and the run before them was too overloaded to compare. The reference load adds the time
to encode and send an agent's burst, and was not repeated.
