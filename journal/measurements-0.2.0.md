# Measurements of releases 0.1.0 and 0.2.0

These are the runs, seeds and commits behind the manual of release 0.2.0 (6d87944), with the targets of that time. "Now" means that release.
[Performance](../docs/performance.md) and [scale](../docs/scale.md) have the current figures. Unless a section says otherwise, both sites ran on one shared
machine with 32 AMD EPYC cores and 125 GB of memory.

## Targets

| | measure | target | figure | verdict |
| --- | --- | --- | --- | --- |
| T1 | oldest recovery point and standby lag of any tenant at the reference load, during a full | 30 s | age 19 s and lag 23 s over 30 s on [one machine](scale-one-machine.md); 22 s and 47 s over 12 min on [120 RegionServers](scale-separate-machines.md), with an earlier commit | age met; standby lag met only in the short run |
| T2 | the same while one process is killed or paused, or one tenant writes 20 times its rate | HBase's own recovery + 60 s | age at most 34 s and lag 44 s at 225 GB/h (two runs); 65 s and 90 s at 300 GB/h, which saturates that machine ([one run](scale-one-machine.md)) | met at 225 GB/h; at 300 GB/h met for the kills and the burst, and missed after the pauses |
| T3 | share of the link in use while something waits to be sent | 95% | in the [catch-up](scale-separate-machines.md), 99.6% (`scaled`), 96% (`compressed`), 96 to 97% at 600 Mbps and 92% at 800 Mbps; 98% while a full transfers at the reference load | met up to 600 Mbps; missed in the catch-up at the reference load |
| T4 | link bytes per raw WAL byte, for backup and standby together | 0.46 on the mix; half of tuned replication on compressible shapes | [by shape](#link-bytes-per-raw-wal-byte) | met on the mix and `series`; missed on `json` and `records`, and on the mix at the `scaled` profile's rates |
| T5 | catch-up after an outage, and a full beside live log, against their bytes divided by the rate that live log leaves spare | 1.1 × | catch-up 1.04 × (`scaled`), 1.09 × (`compressed`), 1.3 × (`tamsin`, after 3 min) and 1.7 to 1.8 × (225 GB/h, after 30 s); 3 × at 300 GB/h on one machine; a full of 34 s takes [1.2 ×](#slow-storage) in a component benchmark, and the `ci` full 1.6 to 2.0 × | met after long outages; missed after short ones, and by short fulls |
| T6 | how much sooner than with tuned replication the median tenant, and 90% of tenants, are back in target | 20 × and 5 × | 7 to 12 × and 3.5 to 4.4 × after a one-minute outage; 21 × and 4.0 × after four minutes (one run) | median met only after the longer outage; 90% missed |
| T7 | link bytes of a scheduled full; of a re-baseline | 1% of the table; 1.5 × the changes + 1% | [fulls](../docs/internals/fulls.md#what-crosses-the-link) | met on small tables |
| T8 | peak bytes at the source per raw byte of an outage's log | 1.1 × the link ratio | 0.50 against 0.52 (`scaled`), 0.43 against 0.47 (`compressed`), 0.45 against about 0.44 (`tamsin`); 0.7 against 0.45 in runs with faults and a 30 s outage | met after long outages |
| T9 | restore of a full and 672 incrementals | 100 MB/s per server core; 4 × replay by puts | [restore](#restore) | borderline: 97 to 100 MB/s per core and about 4 × when warm, from 2 GB; missed when cold or smaller |
| T10 | an agent's cost from WAL to link | 40 MB/s per core; 2 GiB of heap | 40 MB/s per core on live log and 38 on a backlog, with `-Xmx2g` ([one run](#capture)) | borderline on live log; missed on a backlog |
| T11 | tenants' write throughput and p99 latency with Tallow installed | within 3% and 5% | [tenants' writes](#tenants-writes) | met by the plugin; missed with an agent and a server on the same machine |
| T12 | catalog commits over 400 tenants; `status` with 4,000 | 2,000/s; 1.5 s | 1,120 to 1,181 commits/s from one process to one DataNode, which create 1,273 to 1,423 bare files/s; [`status`](#commands-and-api-calls) 1.1 s | commits missed; `status` met |
| T13 | the reference site, measured; ten times its size, by components and simulation | | [scale](scale-separate-machines.md); 8 Gbps and 4,000 tenants by component benchmarks of [the link](#slow-storage) and [capture](#capture) | 400 tenants on 5 RegionServers are checked at 225 and 300 GB/h; 120 RegionServers ran for 26 min, without a verdict on its restores; the link reached 83 to 93% of 8 Gbps; capture on one 32-core machine did not keep up with 3 TB/h |

T10 to T12 come from benchmarks in `tallow-tests`, run with
`mvn verify -pl tallow-tests -am -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false -Dfailsafe.failIfNoSpecifiedTests=false -Dit.test=NAME`:

| | name and options | method |
| --- | --- | --- |
| T10 | `AgentBenchmark -Dbenchmark.megabytes=3500` | one run on 16 vCPUs, at 80 MB/s; the CPU time of the whole agent process |
| T11 | `TenantWriteBenchmark -Dbenchmark.mode=stock`, `plugin` or `tallow` | three alternating runs on an idle machine |
| T12 | `CatalogBenchmark`; `CommandBenchmark -Dbenchmark.tenants=4000` | the catalog: three runs on an idle machine, with 64 threads. HDFS's client and DataNode each start two threads per file, which sets the bound |

## Tenants' writes

Eight writers put 1 kB rows into one RegionServer. The source's HBase and HDFS and the writers have 16
CPUs, and all other processes the other 16; one DataNode and one disk serve everything. The fixed rate
is 4 times, and the closed loop about 16 times, the load of a RegionServer at the reference site.
Each figure is the median of three runs, with their range.

| | stock HBase | with the plugin | with the plugin, an agent and a server |
| --- | --- | --- | --- |
| closed loop: puts/s | 8,451 (8,303 to 8,889) | 8,277 (8,164 to 9,046) | 7,362 (7,099 to 7,420) |
| closed loop: p99, ms | 2.28 (2.24 to 2.35) | 2.25 (2.02 to 2.27) | 3.58 (3.44 to 3.66) |
| 2,000 puts/s: p99, ms | 2.40 (1.84 to 2.51) | 2.00 (1.75 to 2.35) | 3.09 (3.07 to 3.31) |

The plugin's cost is below the spread between runs; a profile gives it 2% of the RegionServer's CPU
time. An agent and a server on the same machine cost 13% of the throughput, so give them machines of
their own. Their effect from there is not measured.

## Commands and API calls

`CommandBenchmark` gives the median of three calls in seconds, with the slowest in parentheses where it
is over 1.5 times the median. Ten tenants write, and the others have no tables. There is one agent and
one server, at the default intervals. With 10 tenants, HDFS was on disk and the load average 55 to 110;
figures marked * are from a cluster with six cores of its own. With 4,000, HDFS was in memory and the
load average 80 to 180, which about doubles a command's start.

| command | 10 tenants | 4,000 tenants |
| --- | --- | --- |
| `status` | 0.7* | 3.7; 1.1 at a load average of 55 to 110 |
| `status TENANT`, `explain`, `events` | 0.9 to 1.0 | 1.1 to 1.8 |
| `backup list`, `backup show`, `backup drops`, `restores`, `token list` | 0.6 to 0.7 | 0.7 to 1.2 |
| `report`, `plan`, `audit` | 0.6 to 0.8 | 1.0 to 1.5 |
| `verify TENANT --deep` | 0.9 | 1.1 |
| `verify` | 1.1* | 89 (157) |
| `check` | 4.1* | 9.9 |
| `wait --time now` | 2.0* | 2.2 |
| `backup start --incremental` | 2.0* | 3.8 |
| `backup start --full --wait`, a small tenant | 8.0* | 10.9 |
| `backup cancel`, `backup expire`, `tenant erase` | 0.6* | 1.0 to 1.5 |
| `restore`, a small tenant | 2.9 | 4.1 |
| `drill` | 5.3 | 6.2 |
| `token create`, `token revoke` | 1.2 to 1.4 | 1.6 to 2.0 |
| `tenant pause`, `resume`, `rebaseline`, `remove` | 1.0 to 1.2 | 1.7 to 2.0 |
| `hold --all`, `release --all`: the slowest call, since only the first commits | 1.0, 1.0 | 21, 20 |
| `standby promote TENANT` | 1.0 (1.6)* | 3.3 |
| `standby failback`, a small tenant | not measured | 47 |
| `init`, `certificates generate`, `certificates trust`, `keys rotate`, `export`, `import` | 0.4 to 0.8* | 1.0 to 1.4 |
| `keys retire` | 1.8* | 26 |
| `plugin enable` | 1.2* | 2.0 |
| `uninstall --dry-run` | 2.9* | 7.5 |

| request | 10 tenants | 4,000 tenants |
| --- | --- | --- |
| `GET /v1/status` | 0.03 (0.27) | 0.46 (1.3) |
| `GET /metrics` | 0.02 (0.05) | 0.14 (0.24) |
| `GET /v1/report` | 0.01 | 0.07 (0.11) |
| `GET /v1/audit` | 0.19 | 0.92 (2.0), with 12,000 entries that day |
| `GET` of events, restores, link, tokens, and one tenant's status, backups, timeline and drops | 0.02 or less | 0.03 or less |
| the dashboard in Chromium, less the browser's own start | 0.2 | within the variation of that start |

For each tenant, `hold --all` makes one durable write, `keys retire` two and `verify` four, for 32
tenants at once. A full waits for two capture passes, and a failback does so four times and includes two
fulls, so a small tenant's times follow `capture.interval`.

With 4,000 tenants, the agent and the server each used 0.85 cores between commands. At a load average of
55 to 110, creating the namespaces took 168 s, and all had a baseline and a standby after 389 s, with
`capture.interval: 200ms`. An agent starts at most 32 fulls per two capture passes.

## Against stock HBase

```sh
tallow bench ci --target 10s --steady 20s --seed 1 --each-shape 5s --table-size 150MB --restores 4
tallow bench ci --target 10s --steady 20s --seed 1 --each-shape 5s --peer tuned --region-servers 4
tallow bench ci --target 10s --steady 20s --seed 1 --each-shape 5s --peer default --outage 20s   # or serial
tallow bench ci --target 10s --steady 20s --seed 1 --peer snapshot --table-size 150MB --restores 4
```

40 tenants, 4.2 MB/s of raw log, a 40 Mbps link and a 2 s seal interval. Each cell lists seeds 1, 2 and 3.
The figures and the benchmark are those recorded in commit 35310bf. The systems ran side by side, not alternately, each pinned to six cores of a machine that ran nothing else; `default` and `serial`
ran at another time, on four. "Baseline" is commit e0c199d under this benchmark. Replication keeps only a standby and
`snapshot` only backups; Tallow's bytes carry both. The checker found no violation. The `snapshot` run with seed 1 is left out:
it caught up, never again reached its earlier sub-second age, and timed out unchecked.

| | Tallow | baseline | tuned | default | serial | snapshot |
| --- | --- | --- | --- | --- | --- | --- |
| outage, s | 64, 62, 66 | 63, 62, 65 | 60 | 20 | 20 | 60 |
| all tenants caught up, s | 36, 35, 36 | 37, 35, 36 | 46, 47, 45 | 131, 128, 120 | 126, 107, 115 | 43, 58 |
| its bound with the link full, s | 38, 35, 37 | 38, 36, 38 | 46, 45, 44 | 109, 114, 110 | 115, 123, 115 | 43, 43 |
| link goodput meanwhile, % | 99.5, 98.3, 98.6 | 95.9, 99.4, 98.0 | 96.0, 94.5, 94.5 | 96.7, 97.1, 97.1 | 97.7, 99.5, 98.5 | 99.8, 84.5 |
| median tenant in target, s | 3.6, 3.5, 4.5 | 4.9, 3.2, 5.5 | 39, 41, 32 | 87, 87, 83 | 93, 70, 67 | 40, 40 |
| 90% of tenants in target, s | 11.0, 10.3, 12.6 | 11.9, 10.6, 11.7 | 44, 45, 44 | 87, 87, 83 | 93, 70, 67 | 40, 40 |
| peak retained bytes per raw byte | 0.43, 0.45, 0.43 | 0.48, 0.48, 0.48 | 1.01, 1.01, 1.03 | 1.10, 1.08, 1.10 | 1.08, 1.02, 1.02 | 1.19, 1.15 |
| full of 150 MB beside the log, s | 50, 58, 60 | 62, 56, 59 | | | | 40, 41 |
| its bound, s | 31, 31, 30 | 31, 31, 30 | | | | 34, 35 |
| restore of that full and the later log, s | 5.0, 5.2, 5.7 | 6.2, 4.5, 4.9 | | | | 5.4, 6.0 |

In these runs a tenant counts as caught up at the worst age seen with log alone, without a tolerance, and catch-up can end before the bound.
Copying a snapshot's files is faster than Tallow's full at this size. Tallow's time includes the snapshot, the wait for
its last log, and polls with `tallow backup show`; on these six cores one sample could take over 10 s.

The median tenant needs about 3 s even when little is queued, so its lead grows with the outage. With `--outage 4m`
(one run each, seed 1):

| | Tallow | tuned |
| --- | --- | --- |
| outage | 253 s | 240 s |
| median tenant, and 90% of tenants, in target | 7.1 s, 41.8 s | 147 s, 169 s |
| all tenants caught up, and the bound | 143 s, 151 s | 171 s, 182 s |
| peak retained bytes | 440 MB | 1.0 GB |

![Recovery-point age and retained bytes of Tallow and tuned replication, seed 1, every 3 s](../docs/images/peers.svg)

### Link bytes per raw WAL byte

Ranges over the three seeds.

| | mix | `ycsb` | `json` | `records` | `series` | `blob` |
| --- | --- | --- | --- | --- | --- | --- |
| Tallow | 0.436–0.444 | 0.585–0.586 | 0.095–0.096 | 0.231–0.232 | 0.030–0.031 | 1.003 |
| baseline | 0.438–0.447 | 0.592 | 0.110–0.113 | 0.251–0.253 | 0.031–0.032 | 1.003 |
| tuned | 0.506–0.520 | 0.626–0.627 | 0.141–0.142 | 0.286–0.292 | 0.142–0.145 | 1.006 |
| default | 1.012–1.013 | 1.013 | 1.013 | 1.013–1.014 | 1.013–1.014 | 1.006 |
| serial | 1.016–1.017 | 1.014–1.015 | 1.014–1.015 | 1.015–1.017 | 1.016–1.018 | 1.007–1.009 |
| snapshot | 0.500–0.501 | | | | | |

The values of `ycsb` and `blob` are random, so no encoding can halve the peer's bytes. The clients
send batches of about 20 kB, which keeps replication's uncompressed entry headers small.

Small segments cost more. At the `scaled` profile's rates, about 1 kB/s per tenant, the mix takes 0.477 with the default
seal interval and 0.468 with `log.seal-interval=30s` (one run of two to three minutes each, ±0.005).

## Capture

The figures are from a 32-vCPU AMD EPYC machine and synthetic data. [Performance](#targets) has the Maven command that runs a benchmark by name.

`AgentBenchmark` counts the CPU time of a whole agent process on real HBase, from WAL to link, at 80 MB/s. Both sites have 16 vCPUs, and another such run has the other 16. The process is at most four minutes old, so JIT compilation is part of every figure.

| MB/s of raw WAL | Three runs, 1.5 GB a phase | One run, 3.5 GB a phase |
| --- | --- | --- |
| Per core, first phase | 35, 35, 33 | 31 |
| Per core, live log | 43, 43, 39 | 40 |
| Per core, backlog | 37, 43, 37 | 38 |
| A backlog's drain rate, until it is restorable | 134, 102, 123 | 132 |

The first two phases can end with more unsealed log than they began with, which overstates them. The backlog phase counts all of its work. The three runs also had huge pages and pooled buffers, which the product lacks because they [gain nothing measurable](speed-agent.md).

`PipelineScalingBenchmark` resumes paused agents on a backlog of 40 tenants and 16 RegionServers, from 0.45 GB for one agent to 1.3 GB for eight. Each agent and each server has one vCPU; HBase, HDFS in memory and the link share 16. Times include reconnecting and polling `status`, about 3 s. All standbys are checked at the end. Each cell is the median of three runs, with their range.

| MB/s with this many agents and servers | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Until restorable, Zipf tenants | 29 (24–33) | 42 (41–47) | 68 (66–76) | 93 (86–102) |
| Until restorable, one tenant is half of the log | 34 (30–35) | 49 (44–53) | 67 (60–69) | 74 (73–77) |
| Until at the standby, Zipf tenants | 23 (20–25) | 32 (31–37) | 51 (49–58) | 70 (55–70) |
| Until at the standby, one tenant is half of the log | 25 (24–27) | 30 (27–35) | 41 (39–46) | 53 (49–55) |

The rest are component benchmarks, run once each. They use the production capture, sequencer and spool with generated WAL entries of 1 KiB and a file store in memory, and leave out WAL parsing and shipping.

`AgentScalingBenchmark` seals a backlog of 400 tenants on 120 servers. Each agent is a process pinned to its own vCPUs (`-Dbenchmark.cpus`).

| MB/s with this many agents | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| 1 vCPU each, Zipf tenants | 50 | 108 | 172 | 308 |
| 1 vCPU each, one tenant is half of the log | 77 | 112 | 170 | 206 |
| 4 vCPUs each, Zipf tenants | 217 | 445 | 667 | 912 |
| 4 vCPUs each, one tenant is half of the log | 250 | 367 | 503 | 572 |

`CaptureBenchmark` runs all agents in one process, and models HDFS as 3 ms per round trip, 20 MB/s per written file and 50 MB/s per read.

| Load | Result |
| --- | --- |
| 400 tenants, 120 servers, 83 MB/s, 4 agents, a cap of 200 GB, 100 s behind at the start | The worst age is 15 s after 65 s. With 0.1.0 it is 149 s and rising. |
| 4,000 tenants, 1,000 servers, 833 MB/s (3 TB/h), 12 agents, a cap of 50 TB, from an empty spool | Not sustained: in 85 s it captured 633 MB/s and sealed 374 MB/s on 25 cores, and the worst age grew throughout. |

## Parse rate

WAL bytes parsed and converted to cells per second of one thread's CPU time, from an uncompressed
local file, on a busy 32-core machine. Ranges are three rounds after one warm-up round. HDFS reads
are not included.

| entry | tables | MB/s |
| --- | --- | --- |
| 1 cell of 20 B | 400 | 152 to 197 |
| 10 cells of 100 B | 400 | 370 to 410 |
| 1 cell of 1,000 B | 400 | 863 to 1,097 |
| 1 cell of 1,000 B | 4,000 | 456 to 798 |

```
mvn -q test -pl tallow-hbase -am -Dtest=WalParseBenchmark
grep MB/s tallow-hbase/target/surefire-reports/*WalParseBenchmark-output.txt
```

## Link

### Spool to repository


`LinkBenchmark` in `tallow-tests` drains 30 s of backlog with three agents and two servers in one
JVM, over TLS and the dev cluster's link emulator, between local directories. Tenant sizes follow
Zipf's law. Goodput is part bytes as a share of the lower of link rate and budget; "steady" covers 20% to
95% of the bytes, and "overall" includes JVM warm-up, the ramp-up and the last commit. The machine had
32 cores and a load average of 50 to 70 from other work. Ranges are over three runs of 0.1.0.

| link | budget | round trip | tenants | steady goodput | overall goodput | framing | median tenant caught up | 90% caught up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 80 Mbps | 80 Mbps | 80 ms | 100 | 99.5–99.7% | 91.1–94.4% | 0.33% | 6.5–7.7 s | 15.7–17.0 s |
| 20 Mbps | 800 Mbps | 80 ms | 40 | 98.2–98.3% | 82.6–95.7% | 0.44–0.49% | 6.8–11.7 s | 18.9–23.4 s |
| 4 Mbps | 4 Mbps | 0 | 40 | 98.8% | 97.8–98.5% | 1.2% | 7.0–7.5 s | 17.7–17.8 s |

The emulator relays TCP streams, so these runs include neither packet loss nor TCP's own window over a long
round trip.

```
mvn -q -pl tallow-tests -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp tallow-tests/target/test-classes:$(cat tallow-tests/target/classpath) \
  dev.tallow.tests.link.LinkBenchmark /var/tmp 80 80 80 100 30   # directory, link, budget, round trip, tenants, seconds
```

### Slow storage

These component benchmarks run 8 agents and 8 servers in one JVM at 800 Mbps and 60 ms. A storage round
trip costs 3 ms, a stream moves 20 MB/s, a connection 30 MB/s, and parts have at most 13 MiB. Ranges
are over three alternating runs on 32 AMD EPYC cores, with the three cases side by side. The bound is the
bytes divided by the spare rate; times include about 4 s of cold start and ramp-up.

| case | measure | 0.1.0 | now |
| --- | --- | --- | --- |
| one tenant, 15 s of backlog | steady goodput | 29.8–29.9% | 97.8–99.6% |
| 400 tenants, 40 s of backlog | steady goodput | 56.8–57.3% | 99.0–99.2% |
| | time ÷ bound | 1.76–1.77 | 1.11 |
| | median tenant caught up | 7.0–7.9 s | 8.1–8.4 s |
| a first full of 5 GB, 2.2 GB encoded, beside 280 Mbps of log; restored and compared | link busy in the transfer | 86.2–95.7% | 98.4–99.9% |
| | time ÷ bound of 34 s | 1.58–1.94 | 1.18–1.20 |

With parts of 32 MiB (`-Dpart.mebibytes=32`, one agent, one server, 40 s of backlog), one tenant's steady goodput is
86%, 77% and 63% at load averages of about 170, 180 and 310 from other work. It was not measured on an idle machine.

At ten times the reference size (8 Gbps, 4,000 tenants, 16 agents, 1 ms per round trip, 100 MB/s per
stream, 15 s of backlog), steady goodput is 83 to 93%. The median tenant is caught up after 7 to 10 s and
all after 23 to 26 s. Both sites and the emulator share the 32 cores.

```
options="-Dcall.millis=3 -Dstream.mbps=160 -Dconnection.mbps=240 -Dagents=8 -Dservers=8"
java $options -cp ... dev.tallow.tests.link.LinkBenchmark /dev/shm 800 800 60 400 40
java $options -cp ... dev.tallow.tests.link.FullBenchmark /dev/shm 800 60 5000 280
java -Dcall.millis=1 -Dstream.mbps=800 -Dagents=16 -Dservers=8 -cp ... \
  dev.tallow.tests.link.LinkBenchmark /dev/shm 8000 8000 60 4000 15
```

### Servers

Each server's writes are limited to 20 Mbps (`-Dnode.mbps=20`) under a 200 Mbps link, so this shows how
work divides, not a server's capacity. Figures are Mbps from start to end, over three runs of 30 to 55 s
with 4 agents on a loaded machine.

| traffic | 1 server | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| one tenant's full | 14–17 | 27–31 | 41–56 | 86–104 |
| log of 200 Zipf tenants, the largest with 17% | 19 | 26–30 | 37–52 | 46–52 |
| log of 200 tenants, the largest with 50% | 19 | 23–25 | 20–31 | 24–28 |

A tenant's log goes to one server, so the server with the largest tenant bounds the total: at most twice
one server's rate when that tenant is half of the traffic.

## Restore

The chain is a full of 137-byte cells, in an encrypted repository on HDFS, plus 672 uncompacted log
parts that overwrite a quarter of it at random. One machine of 32 vCPUs (AMD EPYC) holds the servers,
one DataNode and one RegionServer. Times include all DDL, and the benchmark checks every row of the
last restore. Each line is one JVM, and lists its successive restores.

| table | servers × threads | machine | seconds | MB/s per server core |
| --- | --- | --- | --- | --- |
| 2,147 MB | 1 × 4 | idle, one disk | 12.8, 8.6, 7.8 | 45, 82, 97 |
| 2,147 MB, three JVMs | 1 × 4 | 10 vCPUs beside other runs, HDFS in memory | 11.8–13.0, 9.1–9.7, 8.1–9.3 | 55–60, 71–77, 76–85 |
| 537 MB | 1 × 4 | load 80 to 120, HDFS in memory | 13.5, 6.6, 6.6, 5.0, 4.5 | 20, 59, 64, 65, 63 |
| 5,369 MB | 1 × 4 | the same | 40.6, 25.1 | 68, 100 |

At ten times the size, a warm restore took 5.6 times as long, and the peak live heap grew from 126 to
446 MiB. A restore of a few rows takes 2 to 3 s. Replay of such a chain by puts, with 4 threads, runs
at 60 to 69 MB/s, so the warm restore of 2,147 MB is about 4 times as fast; the two were measured in
different runs. T9 asks for that, and for 100 MB/s per core, which only large tables or single
threads reach.

| servers of one thread, in one warm JVM; 2,147 MB | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| seconds | 14.6, 15.6 | 10.1, 10.6 | 9.0, 9.5 | 8.8 |
| MB/s per server core | 133, 126 | 125, 118 | 94, 91 | 60 |

Beyond two servers the time hardly falls, probably because all write to one disk. Scaling with a disk
per server is not measured.

```
mvn verify -pl tallow-tests -am -Dtest=None -Dit.test=RestoreBenchmark -Dbenchmark.full-mib=2048
grep BENCHMARK tallow-tests/target/failsafe-reports/*RestoreBenchmark-output.txt
```

The figures are with `-Xmx2g -XX:+UseParallelGC -XX:ParallelGCThreads=4`, as servers run. Only the line of
three JVMs has the inlining limits of `bin/tallow`, which make a first restore cheaper. Those by
server count are with `-XX:+UseTransparentHugePages`. `-Dbenchmark.servers=8,4,2,1`,
`-Dbenchmark.threads`, `-Dbenchmark.value-bytes` and `-Dbenchmark.heap=true` change the measurement.

## Standby

MB/s of raw log for one tenant's step, over three alternating runs on 32 AMD EPYC cores, at a load
average of about 90 from other work. Rows have 1 kB of random values and random keys, in 32 regions on four
local RegionServers. The repository is delayed like a remote HDFS; the standby's own HDFS is not.

| step | cells per row | as puts | as HFiles | default |
| --- | --- | --- | --- | --- |
| 40 MB | 10 | 27–45 | 11–25 | puts |
| 120 MB | 10 | 52–68 | 42–46 | puts |
| 480 MB, on one server without a job | 1 | | 191–274 | HFiles |

```
mvn verify -Dtest=None -Dsurefire.failIfNoSpecifiedTests=false -Dit.test=StandbyBenchmark \
  -Dfailsafe.failIfNoSpecifiedTests=false -Dcall.millis=3 -Dstream.mbps=160 \
  -Dbenchmark.megabytes=40,120 -Dbenchmark.cells=10
```

The 480 MB step takes 4 to 6 s of CPU time and about 560 MiB of heap. HFiles cost one file per region and step; puts cost
the RegionServers a WAL write and a flush. The two small HFile figures had ranges of 16 MB, which this command makes smaller.

## Against release 0.3.0

The methods are those of [Performance](../docs/performance.md), under "Cost" (at 77 to 84 MB/s) and "Fulls and restores of one table".

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| cores of all agents and servers | 7.6 (7.4 to 8.1) | 6.2 (6.1 to 6.8) |
| busiest process over the mean | 1.67 (1.39 to 1.71) | 1.30 (1.21 to 1.39) |
| NameNode calls per second, at both sites | 2,507 (2,418 to 2,544) | 945 (941 to 979) |
| worst recovery-point age, s | 17.5 (17.0 to 21.1) | 15.3 (15.2 to 15.3) |
| worst standby lag, s | 22.5 (19.0 to 24.9) | 17.3 (17.1 to 18.3) |
| link bytes per WAL byte, in 15 s without a full | 0.450 (0.445 to 0.454) | 0.475 (0.448 to 0.484) |

| command, in seconds | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| full of the unchanged table | 17.8 (17.3 to 21.5) | 7.8 (7.3 to 8.3) |
| its restore, the servers' first | 12.7 (12.1 to 16.4) | 10.5 (10.5 to 11.0) |
| restore with 0.7 GB of scattered updates and deletes in the log | 10.5 (9.0 to 12.0) | 9.1 (8.3 to 9.4) |
| full after those updates | 22.5 (20.7 to 24.6) | 13.0 (12.8 to 14.0) |
| its restore | 9.0 (7.1 to 9.6) | 6.8 (6.6 to 6.8) |

## Restore and standby, as last published

Release 0.2.0.

| measure | result | method |
| --- | --- | --- |
| Restore of 2.1 GB on one server | 12.8 s, then 8.6 and 7.8 s in the same JVM; 45 to 97 MB/s per core | `RestoreBenchmark -Dbenchmark.full-mib=2048`: a full of 137-byte cells and 672 log parts, four threads, an idle machine with one disk. Includes DDL; every row of the last restore is checked. Replay by puts runs at 60 to 69 MB/s. |
| Standby applying one tenant's log on one server | 27 to 68 MB/s as puts (40 to 120 MB); 191 to 274 MB/s as HFiles (480 MB) | `StandbyBenchmark -Dcall.millis=3 -Dstream.mbps=160`: random rows of 1 kB in 32 regions; three runs at a load average of about 90 |

## Commands, as last published

Release 0.2.0, `CommandBenchmark -Dbenchmark.tenants=N`, with one agent and one server. Ten tenants write, and the others have no tables.
Figures are the median of three calls, in seconds. The load average was up to 180, which about doubles a command's start-up.

| command | 10 tenants | 4,000 tenants |
| --- | --- | --- |
| `status` | 0.7 | 1.1 to 3.7, depending on that load |
| `GET /v1/status`; `GET /metrics` | 0.03; 0.02 | 0.46; 0.14 |
| `explain`, `events`, `report`, `audit`, `backup list` | 0.6 to 1.0 | 0.7 to 1.8 |
| `backup start --incremental` | 2.0 | 3.8 |
| full, restore and drill of a small tenant | 8.0, 2.9, 5.3 | 10.9, 4.1, 6.2 |
| promotion and failback of a small tenant | 1.0; not measured | 3.3; 47 |
| `check`, `hold --all`, `keys retire`, `verify` | 4.1, 1.0, 1.8, 1.1 | 9.9, 21, 26, 89 |
