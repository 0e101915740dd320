# The standby's lag at the reference load

## Problem

The worst lag was 35 to 47 s beside an age of 22 s, and minutes after a catch-up. Only the time series of that
run remained. None of the changes below has run on separate machines.

## Renewals of the fence

In data/tamsin.csv the median tenant's lag exceeds the median age by about 1 s. It does so by 4, 8, 6 and 13 s
near seconds 580, 900, 1,260 and 1,540, and the last three peaks hold the worst lags, 35, 48 and 47 s. So the cause was
not the largest tenant, as first assumed, but something that hits all tenants every five minutes:
`standby.epoch-interval`. Tenants that were onboarded together renewed together, and each renewal held an applier
thread through two namespace procedures. On an overloaded dev cluster with 400 tenants and an interval of 90 s, 19 of 48
applier threads were claiming an epoch.

Renewals existed to reveal an older repository, which the recorded targets now do exactly (standby-fencing.md).
Spreading them would have kept a cost without a purpose, so the interval has no default. The gain was not measured: two
attempts ran at load averages near 400, where the lag was 50 s or more with and without renewals.

## The largest tenant's live log

Between those peaks the worst lag often climbs from 19 to 30 s and drops, so one step took about 12 s. At
12.6 MB/s and a seal every 3 s, every step exceeded the threshold of 32 MB and wrote an HFile for each region. The threshold now also
asks for 4 MB per region that the step's blocks span. Sequential keys still get HFiles from 32 MB.

## Catch-up

The roofline for incompressible log, with 20 MB/s per HDFS stream:

| stage | limit |
| --- | --- |
| the link delivers | 100 MB/s |
| eight ranges that each read one block at a time, and most blocks twice | 80 MB/s |
| CPU, measured | 85 to 130 MB/s per core |
| eight ranges that each write one HFile at a time | 160 MB/s |

A step of 480 MB merges 15 runs of 8 blocks, so a range has about one block of each run. The merge fetched those first
blocks in turn, and neighbouring ranges each fetched the block between them. Now they are fetched together and shared.

`StandbyBenchmark`, MB/s, each pair alternating in one process. Rows are not comparable with each other. The
benchmark does not delay HFile writes, so on separate machines the 160 MB/s remain.

| change | load average | before | after |
| --- | --- | --- | --- |
| first blocks fetched together; 480 MB | 175–255 | 56, 60, 56 | 73, 91, 84 |
| shared blocks; 480 MB | 90 | 156, 158, 166; old generation 960 MiB | 249, 274, 191; 550 MiB |
| puts instead of HFiles; 40 MB | 90 | 11, 24, 25 | 27, 45, 43 |
| the same; 120 MB | 90 | 44, 42, 46 | 68, 65, 52 |
| rejected: steps of 256 MiB, to save heap | 175–260 | 73, 91, 84 | 52, 47, 63; no lower peak |

Overlapping steps was not built, since the stage now exceeds the link's rate for such log. Log that compresses
well arrives faster than any server applies it, and is bound by CPU.

Compaction takes the oldest small segments, which in a catch-up are those of the running step, and collection then
deletes their parts. The step failed and was replayed. A test reproduces the deletion; whether it happened
in the large runs is unknown. Compaction now leaves the pending step alone. A pin would cost two more commits per step.
