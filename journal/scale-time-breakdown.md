# Where the time goes at full size

## Questions

One machine holds three RegionServers a site, no HDFS replicas and a table of a few GB. Only separate machines answer these:

1. Where does a recovery point's age arise with 120 RegionServers, three replicas, a full link and a full in flight?
2. What saturates first with 4,000 tenants, and does throughput grow with the number of daemons?
3. Do the targets hold with a table of 500 GB in 2,000 regions, and when a host is really lost?

The smallest cluster has the 120 source RegionServers of the first question, and as many remote ones as the standby's load and the disks need.
