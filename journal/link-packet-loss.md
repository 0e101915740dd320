# Filling a link that loses packets

## Problem

With CUBIC and 0.1% loss at 60 ms, an 800 Mbps link carried 25 to 50 Mbps. A request stayed on one connection, which
loss limits to about 8 Mbps. The arbiter gave all credit to the first tenant, whose five connections could not take it,
and its queued bytes filled the window that all agents share. The acknowledgement timeout then reset those connections.

## Candidates

`tallow bench link`, 800 Mbps and 60 ms, 2 agents and 2 servers, 400 tenants. Figures are Mbps from single runs of 10 to
20 s, on 32 cores at a load average of 25 to 110 from other work. Lossless plain TCP gets 772.

| design | 0.01% | 0.1% | 1% |
| --- | --- | --- | --- |
| plain TCP: 30 CUBIC flows; 5 BBR flows | | 231; 759 | |
| one connection per request, CUBIC | 372 | 75; 39 and resets for one tenant | no part of 4 MiB completed |
| the same with BBR, set on the route | | 751 | 742 |
| Netty's QUIC with BBR, bare streams: 1 and 4 connections | | 111 and 319 | 308 with 4 |
| the same with UDP buffers of 4 MiB instead of 208 KiB | | 451 with 4 | |
| **slices over many CUBIC connections**, first version | 768 for one tenant | 763 | 682 with 6 + 6 |

BBR needs the fewest connections, but an unprivileged process can select it only where the administrator allows it, so
Tallow leaves that choice to the host. QUIC was slower, and wants larger buffers than common defaults allow. Its probe was
not tuned and ran on a busy host; the commit "Add a probe of QUIC over the link of packets" has it.

## How many connections

| rule | result |
| --- | --- |
| Grow while data waits; stop at a raised round trip | Scheduling jitter looks like a queue: 347 at 0.1%. |
| Stop only at a queue that stands for 1.5 s | The table above, but 253 connections on a lossless 200 Mbps link. |
| Also do not grow during a brief queue | 16 at 1% with 6 + 6, and 299 at 0.1%, on an overloaded host. |
| Behind a queue, keep a doubling only if the rate rises | 761 at 0.1%, and 737 at 1% with 6 + 6. |
| **Judge every doubling by the rate, once its connections are open** | Chosen for the reason below. `ServerSessionTest` covers it in simulated time. |

An earlier rule ran on twelve separate machines: 778, 758 and 744 Mbps at 0.01%, 0.1% and 1%, against 782 for lossless plain
TCP. Each agent had 600 to 750 connections even at 0.01%, because that path was slightly slower than `link.bandwidth`.
Judging a doubling before its handshakes had ended reverted doublings that were needed: 626 Mbps for one tenant at 1%.

| the chosen rule, one run each | 0% | 0.01% | 0.1% | 1% |
| --- | --- | --- | --- | --- |
| separate machines, 6 + 6 (lossless TCP 782; BBR flows 762) | 739 | 742 | 753 | 747 |
| separate machines, one tenant | | | 740 | |
| namespaces, one tenant | | | 770 | 754 |

The 742 is 94.9% of lossless TCP, just under the target of 95%. Six agents still open about 700 connections each, and use 3.1 cores
together, because one agent's doubling succeeds at the others' expense. A limit of one connection per 0.7 Mbps that an agent sends
left about 900 in all, but gave 612 at 1% and 716 at 0.01% with 6 + 6 on the busy host. On separate machines it gave 765, 774 and 761 at
0.01%, 0.1% and 1%, with 781, 797 and 1,213 connections and 2.4 to 2.9 cores (one run each), so it is used.

## Bursts of log beside a full

The transport's benchmark keeps every pool busy. The whole product does not: in the `compressed` profile, with 2 + 2 processes, 240 Mbps and 0.01% loss,
a full beside the log got 19 to 25 MB/s, of about 29 MB/s of TCP payload. Each agent had 18 to 26 connections in all. By reading, a burst of log
waits for its pool, fulls pause meanwhile, and the burst ends before a probe can show a gain.

Raising a pool's minimum from one connection per 50 Mbps to one per 10 Mbps, and nothing else, gave 26 to 28 MB/s in the same run, with about 50 connections
per agent. At 800 Mbps the minimum rises from 16 to 32. The tables above predate it.

## Costs

- One other CUBIC flow on a congested, lossless 200 Mbps link got 66 Mbps beside the old transport, and 3 to 18 Mbps beside
  the second to fourth rule. `link.bandwidth` is the way to leave room: 400 Mbps gave 399 on a 1,000 Mbps link.
- Credit that one server's connections cannot take goes to the next rank. At first that included fulls, whose connections then
  took the link from the log: a catch-up beside a full took 172 s, with a bound of about 70 s. Fulls now keep to their 2% once
  log has waited a second for connections.
