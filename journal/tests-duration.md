# The duration of the test suite, and two cores

`.ci/run` took 27 minutes on 32 cores, 23 of them in `tallow-tests`. All figures below come from a
machine with a load average of 130 to 470, so they rank the options and predict no duration.

## 32 cores

| Option | Result |
| --- | --- |
| Start the longest classes first | Chosen. Five classes take 5 to 6 minutes, and some started last. Surefire's `balanced` order needs an earlier run and rewrites its file, so `.ci/run` derives that file from `.ci/test-order`. It keeps the order of methods, which `alphabetical` does not. |
| Several forks for the unit tests of `tallow-tests` | Chosen. With three forks, 1,414 s of classes took 645 s, the time of `SimulationTest`. |
| Give the week of 400 tenants a class of its own | Chosen, with a fourth fork. It was 474 s of those 645, on one thread. |
| Build three modules at a time | Chosen; not timed by itself. It also builds from an empty Maven cache. |
| More than six cluster forks | Not tried. `CapIT` had just failed under contention. |

`CapIT` wrote 2 MB/s to a paused tenant until the status showed 6 MB. The failing test lasted 45 s,
enough to pass the 40 MB cap, and the tenant was evicted. It now writes 8 MB and then waits for the
same status.

## Two cores

With all processes on two cores, `OperatorIT` passed in 341 s and `CapIT` in 952 s. `EndToEndIT` was
stopped in its fourth test after about 20 minutes. C2 threads had used about 30% of its nodes' CPU time,
so cluster tests and the demo now run without C2 on four cores or fewer. `OperatorIT` then took 289 s;
that is one run each, under different load.

The demo's largest tenant had no standby after 10 minutes, even without C2: 16 processes and 1.3 MB/s
of writes saturated both cores. On such a host it now runs 13 processes, 4 tenants and an eighth of
the load, and completed in 11 minutes, so its test now allows 20.
The first timeout also showed that the test killed the demo with SIGKILL, whose cluster then kept
the ports of the next class.

Most cluster classes have not run on two cores. The whole suite would take hours there.

## Two cores, class by class

On virtual machines with two cores, and on several commits, all but two cluster classes passed, in 45 to 930 s each. Cases that need S3, a browser or promtool were skipped.
`PluginFaultIT` is not counted: it read a region's location before `hbase:meta` had it, and was not repeated there after the fix. 8 GB of memory is too little for `RestoreJobIT` and `ManyTenantsIT`.

- `EndToEndIT` lost its remote RegionServer to an 8 s session timeout. It now has 90 s, and was not repeated.
- `ManyTenantsIT` has 40 tenants on such a host, and had not ended after 20 minutes.
