# Where a switchover's time goes

Part of [either site as primary](either-site-plan.md). The target is 5 s with 48 regions, and 30 s with 2,000. **Both are missed.** [Performance](../docs/performance.md#switchover-and-promotion) has the current figures.

## Method

`tallow bench switchover --regions 48 --table-size 1GB --round-trips 2` on one quiet machine with 8 cores, which ran all 19 processes of both sites. Servers log the time of each step.
The benchmark had reported only the longest time without any write. That ends with the first region that opens, so it now also reports the time until the last one has taken a put, which is what a client of any row sees.

| phase, in four switchovers | seconds | waits for |
| --- | --- | --- |
| The old primary's regions close | 3.4, 4.2, 7.7, 3.4 | a flush and further HDFS calls of each region, three at a time on each of three RegionServers |
| The barrier, and the standby's last step | 1.9, 0.9, 1.6, 1.5 | capture, which reads the closes and the openings |
| The drain's commit | 0.3, 0.4, 0.2, 0.3 | the tail's detachment |
| The target's capture, its copy's preparation, the confirmation and the old primary's record | 0.7, 1.2, 1.0, 0.7 | two namespace procedures and two calls of each region |
| The target's regions close | 4.3, 4.3, 3.7, 3.0 | as the first row |
| No write at all | 8.1, 8.5, 11.8, 6.9 | |
| Some region is not writable | 12.7, 11.6, 14.7, 9.8 | the rows above, and the target's last openings |

Tallow's own steps take 2.5 to 2.9 s, and HBase's closing and opening the rest.

## Changes

The figures above include all but the third. None was measured alone: the development machine's load average was 200 to 480, where the same switchover stopped writes for 12 to 22 s.

| change | expected gain |
| --- | --- |
| Reading a primary's record is one RPC instead of three, and a standby's last three run at once. | Two round trips of the link in each of about eight steps |
| Polls after 50 ms instead of 100, and of the servers' barriers after 100 ms instead of 250 | 0.2 s |
| 16 threads close regions and 16 open them, as the manual now recommends. The figures above had 3 and 8. | The closes, as far as the machine has cores |
| A silent site costs a step 200 ms instead of 4 s. | 4 to 8 s of a promotion after a switchover |

With the 16 threads, the median until every region was writable was 9.8 s in 20 switchovers, against 12.1 s in the four above. The machines then lost CPU time to their hosts, and single switchovers ranged from 5.5 to 17.9 s, so that gain is not certain.
Three times the bytes took no longer. The machines' disks had no room for eight times.
400 small tenants were promoted in 46 s in one run of the earlier build, and in 68 and 94 s in two of the later one on another machine. Whether the machine or the build caused that was not examined.
In one run an agent exited before the first switchover. Its log was lost; other runs on those machines failed to start because a port was in use.

## What stands in the way

A region takes its role [as it opens](either-site-roles.md), so every region of both sites passes through the master. With 120 RegionServers, one master closed 36 regions a second and opened 23, in a plain disable and enable as well.
2,000 regions then need over two minutes at one site, whatever Tallow does. On the 8-core machine, 612 of 2,000 had closed after 30 s, and a timeout of one minute cancelled the switchover.

Only a role that changes in an open region can meet 30 s. It needs a drain of running writes and compactions in the plugin, a raise of the region's sequence id, a new capture epoch without an opening, and a reset of the hooks' caches.
A first promotion already changes an open region, by its fence, but it starts a new baseline and so needs none of those.
