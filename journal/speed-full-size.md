# Speed at full size with format 6

## Questions

[The earlier runs](scale-time-breakdown.md) were single runs of two builds on unlike machines. One machine has no HDFS replicas, no slow host and no 36 pairs of daemons, so only separate machines answer these:

1. Where does the worst tenant's age arise today, with 120 RegionServers, three replicas and a full in flight? What does one slow agent or server add?
2. What saturates first with 4,000 tenants and their standbys?
3. What do the changes gain over release 0.5.0 on the same machines?

The smallest cluster has the 120 source RegionServers of the first question, six agents, six servers, and 48 remote RegionServers for the standbys.
