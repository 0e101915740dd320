# Frames beside fulls and backlogs

## Problem

[At full size](scale-time-breakdown.md), a full took the worst tenant's age from 3.0 to 6.9 s. The agents sent 0.3 to 2% of their bytes again on a link with 0.01% loss, and most connections had windows of 10 to 50 packets.
A pass has 27 MB, so its limit is 410 ms from the first frame to the last receipt: 280 ms at 96.5 MB/s, a round trip for credit and one for the data.

## Method

`tallow bench link --agents 6 --servers 6 --no-controls --live-mbps 288 --class full`, with or without `--sender-queues`. The figure is the time from a pass's start to its last receipt, over all 400 tenants. Servers store nothing.
The buffer of the link holds 50 ms. Runs marked "120 ms" had a build with a longer one, in which the old code sent 3% again and had the windows of the full-size run.

The machine's load average was 30 to 350 on 32 cores. The benchmark's processes had a higher scheduling priority, without which the forwarder itself was late.

## Results

Old and new alternated. Each run has 24 to 29 passes, so its maximum stands for the p99. The rows marked * have all changes; the others lack the last three of the table below.

| | pass, ms: median | maximum | log and full, Mbps |
| --- | --- | --- | --- |
| one queue: old | 798, 798, 791 | 1,018, 982, 1,987 | 762, 761, 761 |
| new | 516, 503, 514 | 637, 908, 636 | 754, 753, 755 |
| a queue for each agent: old | 1,247, 2,246, 1,434 | 1,819, 3,136, 1,954 | 759, 747, 758 |
| new | 786, 690, 790 | 1,067, 1,078, 1,234 | 746, 744, 747 |
| new*, not alternated; the last two at a load average over 300 | 603, 686, 683 | 847, 1,292, 1,248 | 748, 708, 728 |
| fixed equal shares: old, one run | 2,606 | 3,792 | 613 |
| new*, one run | 1,001 | 2,097 | 648 |

"Fixed equal shares" is a forwarder that is not kept. Every 100 ms it gave each busy agent an equal rate, and left what one did not use idle. Its threads fell behind at a load average of 190 and more: four such runs, one of the old code and three of the new, got about 480 Mbps and passes of 2.3 s and 3.6 to 4.4 s.
A link of 500 Mbps that is configured as 800 gave 1,654 ms before and 1,475 now.

## Causes and changes

The tail was TCP's recovery from overflows of the queue, which Tallow's own bursts caused. The changes were measured in groups, with one run each; the tests in simulated time show each alone.

| cause | change | gain |
| --- | --- | --- |
| The best rank had the whole link for 50 ms or more, so one agent overflowed its queue, and one server's connections were the limit. | Tied agents share each round of credit; live log in proportion to its demand. Live log starts with a burst of 20 ms, not 100. | With the next three rows: 556 ms typical, instead of 1,535. Those three without this one gave 1,462. |
| The largest frame has the worst rank, so it started last, from small windows. | It gets half of its agent's credit from the start. | Its first byte leaves after 75 ms, not after all others. |
| A slice took the oldest connection with room, which may hold 220 ms of data. | It takes the one that should deliver it first, by an estimate of TCP's window. | 400 kB beside one slow connection: under 120 ms instead of 1,050 (`ServerSessionTest`). |
| The headroom for fulls needed a queue in every agent's round trip, which separate queues hide. | One agent's queue suffices. Live log then also pays for its packet headers. | Not measured alone. |
| Credited bytes piled up in sockets. They competed with the next burst, lost packets, and so stayed: 5 to 9 MB at the busiest agent. | A full slows down by the excess of the bytes in flight over a round trip (`InFlightTarget`). | 671 ms instead of 1,149. |
| The same for one tenant's backlog, with 47 MB in 500 connections and 11% sent again. | The same rule with more slack. | 120 ms: passes take 479 ms instead of 1,730, at 669 Mbps instead of 635. |
| A backlog gets the link only between bursts, which is too brief for a probe of more connections. | A pool gets one for each 5 Mbps of its own rate. | 120 ms: 698 Mbps instead of 669. |
| All fulls slowed down for one agent's queue. | That agent's full waits while others bid. | Under 600 ms instead of 1,340 (`LinkArbiterTest`). |
| A network with fixed shares drops what exceeds one. | An agent that had its own queue keeps to an equal share while fulls run. | Fixed shares: 662 ms, and 1,001 in a second run, instead of 1,210. |
| A burst waited a round trip for credit, while its agent sent a full. | New log takes the full's credit for 80 ms. | The first byte leaves after 5 ms instead of 70. |

### A busy tenant stayed with shipments

A tenant with a stored queue seals every 3 s if it is busy, and was live again only if a pass found that queue empty. A frame also needed a moment without a shipment in flight, and three ranges under 12 MiB, while 3 s of the busiest tenant are 16 MB.
Where storing and shipping a segment take over 3 s, none of those ever held.

Now passes are sealed in memory once the stored queue is short and on its way, a frame's worth of recent ranges waits for the shipments before it, and ranges count as small by their rate. `FrameShippingTest` shows each. The gain in age is not measured.

## What failed

| attempt | result |
| --- | --- |
| Spreading slices, without interleaving the agents | Worse than before with the log alone: 900 ms against 765. 192 initial windows are a larger burst than a few full ones, and 4% were sent again. |
| Spreading, with the old rule for stalled connections | On a collapsed link, every slice looked stalled, and the repeats ended the session. A slice is now repeated only if a later one has arrived, or none. |
| Slowing a backlog only while the round trip shows a queue | No gain: the queue appears during the burst of live log, when the backlog gets no credit anyway. |
| 80 ms of slack for backlogs, instead of 40 | Passes took 1,042 ms instead of 766, and the goodput did not rise. |
| A fixed target of bytes in flight | At 1% loss, log and full together got 600 Mbps instead of 757. The target now rises while the network has no queue. |
| Holding any last part of a queue for a frame | It joined old segments, whose ends are recovery points. `LogShippingTest` found it. |

## Costs

| one pair of runs each, Mbps | old | new |
| --- | --- | --- |
| backlogs alone at 0.01%; 1% loss | 768; 742 | 766; 758 |
| one tenant's backlog alone at 0.1% | 742 | 727 |
| backlogs and live log at 1%; an earlier pair | 755; 766 | 756; 745 |
| a full and live log at 0.1%; 1% | 756; 757 | 750; 719 |

- A full gets 2 to 3% less beside live log, and about 8% less at 1% loss. With separate queues it lost up to 11% on the overloaded machine.
- An agent whose threads are late for 90 ms looks like a queue. On a link of 1,000 Mbps that was configured as 400, log and full then got 375.
- The largest frame delays its agent's other frames by at most their own time on the link.
- Smaller grants make some slices shorter. Their framing is computed at about 0.1% of the bytes, and was not measured.

## Catch-up

`tallow bench reference --tenants 100 --link-mbps 160 --agents 2 --servers 2 --region-servers 2 --table-size 100MB --outage 60s --loss-percent 0.01`, once, with the changes: 42.4 s against a bound of 37.8, or 1.12. The link was full after 4 s, and then carried about 92% of its payload rate. There is no run of the old code at this size.

## What stands in the way

- **The bound omits packet headers.** With 96.5 MB/s of payload, the full-size catch-up needs 41.3 s, not 39, so a factor of 1.1 leaves 1.6 s.
- **The first 3 to 4 s after an outage.** Three handshakes follow each other: the control connection, the first data connection and the others. The arbiter's rate and TCP's windows then grow, and parts are read only once the link is up.
- **One tenant's backlog beside live log reaches 700 of 772 Mbps,** against 760 for many. Its connections lose their windows whenever the other agents' burst takes their share of the link.
- **A lost packet at the end of a slice** delays its frame by 200 to 400 ms. Repeating late slices would hide that, and cost link bytes; it was not built.
- A frame that waits 5 s still goes to the spool, and a range over 24 MiB is still a shipment.
