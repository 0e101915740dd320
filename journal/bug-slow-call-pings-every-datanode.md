# One slow HDFS call pings every DataNode

**Finder.** The [runs at full size](scale-time-breakdown.md#what-stands-in-the-way), obstacle 4.

**Symptom.** With 120 DataNodes, pings took 6 to 15% of an overloaded agent's CPU time, and one server suspected healthy DataNodes 1,300 times. On a host that had lost 40% of its CPU time, 58 threads were in pings.

**Cause.** Any call over 0.5 s started a ping of each DataNode of the last 10 s, with a connection and three threads each. In a slow process some call is always slow, so the rounds never ended, and made it slower. Each false suspicion also repeated the running reads.

**Fix.** `SuspectAvoidance` remembers the replicas of each path, and a slow call reports its own. `PingSelection` limits a round to six reported DataNodes, and two others that show whether the process itself is at fault. A silent DataNode is in every stuck call, so it is among the six.

**Cost.** At most 8 pings a round instead of one for each DataNode. Over six DataNodes that fall silent together are found in several rounds, each of 1.5 s.

**Tests.** `PingSelectionTest`, `DataNodeMonitorTest.slowReadInALargeCluster*`, and the paused DataNodes of `ObjectStoreContractIT`.
