# Wrong suspicions left a confirmed object with one replica

- **Found by** a review of Tallow's assumptions about Hadoop (a model), by reading. It was then shown on three DataNodes, of which two were paused for three seconds: the object was confirmed on one.
- **Cause.** A new block excluded every suspect unless the NameNode refused it. The NameNode refuses only below one replica, or below an erasure code's data units. A suspicion takes one late ping, and an overloaded process or a firewall on the DataNodes' IPC port makes many.
- **Fix.** `FileUnderConstruction` abandons a block that the exclusions have left with one replica, and allocates it again. That second block excludes only suspects that Hadoop's own client has removed from a pipeline, so Tallow confirms no fewer replicas than a stock client just has.
  The NameNode ignores the abandonment of an erasure-coded block, so those always get the second rule.
- **Rejected.** Requiring two replicas stops a site with two DataNodes when one fails. Never excluding below two replicas makes each of that site's writes wait 20 s for the silent node, for 10 minutes.
- **Cost.** With two DataNodes, or an erasure-coded repository, a silent DataNode delays a process's writes by about 20 s once, instead of 1.5 s. With two DataNodes it proved to be over 30 s, which [a later fix](bug-silent-datanode-of-two-stops-recovery-points.md) reduced to 4.5 s.
- **Tests.** `ObjectStoreContractIT.suspicionsOfDataNodesLeaveTwoReplicas` and `DataNodeMonitorTest`.
