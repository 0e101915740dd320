# First figures of the `ci` profile

One run of `tallow bench ci` at commit ea51234, the first on which it ran. The machine (32 AMD EPYC
cores, 125 GB) was shared with other clusters at a load average of 45 to 75, so times are indicative
and byte counts are not affected. 40 tenants, the equal mix of four synthetic shapes, a 300 MB table,
4.2 MB/s of raw log on a 40 Mbps link, 0.5 s capture and 2 s seal intervals.

| figure | value | target |
| --- | --- | --- |
| recovery-point age during the full: worst, p99, median | 3.9, 3.5, 1.9 s | 30 s, at the default intervals |
| standby lag during the full | 7.1, 5.7, 2.5 s | the same |
| link bytes per raw WAL byte | 0.436 | 0.46 |
| full beside the log | 66.5 s at 93% goodput | 95%: missed |
| catch-up after 61 s | 35.6 s at 98% goodput; bound 35.0 s | 1.1 × the bound |
| median tenant, 90% of tenants back in target | 2.2 s, 10.5 s | no peer measured yet |
| peak spool after 255 MB of raw log | 126.5 MB (0.50) | 0.48: missed |
| restores and standby scans | 8 of each, 1,144,128 rows, no violation | none |

- The full's goodput includes the seconds in which it takes its snapshot and waits for its last log,
  when nothing of it is queued. That may explain the miss; it was not measured separately.
- The spool holds 15 to 23 MB with the link up, which a one-minute outage does not amortize.
- The generator's shapes were written from the descriptions of the earlier encoding study, not from
  its data. The ratio is comparable only with peers run on this generator.

## Design of the measurement

The ratio is taken between two moments with the traffic stopped and every tenant current. Taken
under load, the unshipped log at each end (up to a seal interval) would be an error of several
percent in a 30 s phase.

The table is preloaded by puts over an unthrottled link, and the measured full uses `--resend`.
Writing HFiles would load faster, but a bulk load would still have to reach the remote site before
the measurement starts.
