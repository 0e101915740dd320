# Planning before enrolment

`plan` read its rates from received log, so it could not size an installation. HBase's metrics alone do not suffice: they count
requests, not bytes, and store sizes depend on compression and block encoding. `plan` therefore reads samples of WALs and tables,
encodes them as the link would, and scales them by HBase's write counters and the store files' cell counts.

One run checked it, with 20 tenants, 3 MB/s of writes, a table of 600 MB, and a link of 40 Mbps with 0.1% loss. The plan was made
while no agent or server ran.

| figure | planned | measured |
| --- | --- | --- |
| first fulls | 394 MB | 420 MB |
| backlog | 188 MB after 150 s | 180 MB after 142 s |
| catch-up | 50 s | about 53 s |
| files in the spool | 1,273 | 433, so the constant for each tenant was lowered from 60 to 20 |
| all tenants protected | 117 s | 296 s |

## What the model lacked

**The WALs that HBase has at enrolment cross the link as log**, ahead of the first fulls. The first guess blamed WALs that the plugin had held, but 170 MB
were also queued on a cluster whose agents had never run. No cut in that log is ever restorable. Dropping it would save an hour of log among days of baselines (computed), and
would need a second way for captured cells to be discarded. It was not built; the plan counts those WALs. Snapshot pacing was added for clusters with thousands of tables, and no run has checked it.

`tallow bench plan` then made three runs, on a machine with a load average of 150 to 400. Each column was planned before its run, and the model was adjusted after each.

| planned / measured | 20 tenants, 400 MB, 16 Mbps; old model | 40 tenants, 300 MB, 12 Mbps | 12 tenants, 500 MB, 32 Mbps | last error |
| --- | --- | --- | --- | --- |
| first protection, s | 131 / 279 | 153 / 213 | 187 / 236 | -21% |
| backlog, from which the cap follows, MB | 43 / 50 | 35 / 35 | 80 / 85 | -6% |
| catch-up, s | 28 / 30 | 29 / 32 | 24 / 25 | -5% |
| repository, MB | 922 / 1,043 | 478 / 497 | 1,229 / 1,672 | -26% |
| standby, MB | 912 / 913 | 734 / 723 | 1,034 / 1,006 | +3% |
| largest drill, MB | not measured | 179 / 181 | 359 / 353 | +1% |
| files in the spool | 423 / 530 | 1,028 / 808 | 436 / 332 | +31% |
| files in the repository | 1,726 / 1,037 | 1,501 / 1,998 | 656 / 741 | -11% |
| `status`: worst tenant back in target, s | 27 / 27 | 27 / 25 | 23 / 20 | +13% |
| `status`: last tenant protected, s | 6,660 / 279 | 330 / 213 | 215 / 236 | -9% |

- The remote site's sizes come from a second plan at the end of the run, because the tables doubled during it.
- First protection still lacks 49 s. The probable causes are the growth of tables and WALs between the plan and the snapshots, and the busy machine.
- The repository's error fits one more full: when the retention is a multiple of the interval, the newest is stored before the oldest expires. That was corrected after the last run.
- The spool's files vary with the phase of merges and checkpoints.
- Machines cannot be checked at 1 MB/s. The old constants gave 18.7 cores for 83 MB/s, against 13.2 and 11.8 [measured](scale-reference-conditions.md). They now follow the first of those runs.

Six later runs (12 tenants, 80 MB, 40 Mbps, beside five other clusters) reached a timeout of 186 s before they printed their figures. The corrected model is thus unchecked, and the three errors above 20% are the last measured.

## The end of a baseline in `status`

The first design showed the full's own estimate, from its rate in the last minute. While waiting log had 98% of the link, that gave 6,660 s. The forecast now divides the bytes that
cross before the baseline's last one by the spare rate. It needs all tenants' reports, so the status of a single tenant does not have it.
