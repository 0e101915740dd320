# One silent DataNode of two stopped every recovery point for over 30 s

- **Found by** an independent tester (a model), who paused each DataNode of a remote site with two. The recovery point's age reached 37 s; in 0.5.0 it was 1.5 s.
- **Cause.** Since [the fix of wrong suspicions](bug-suspicions-leave-one-replica.md), a block kept a suspect if only one replica would remain, and waited 20 s for Hadoop's timeout.
  With the silent DataNode second in the pipeline, the client timed out before the first one did, excluded that healthy one, tried the silent one alone, and failed.
- **Fix.** `TransferPortProbe` connects to each suspect's data transfer port and ends its output. A running DataNode closes the connection (4 ms on a loaded host); a paused one does not. After 3 s the suspect is *unreachable*.
  The only unreachable DataNode is excluded even if one replica remains, and stalled writes start again. The probe repeats, so the exclusion ends with the first answer.
  A failed pipeline is attributed to its unreachable DataNodes, if it has any, and its others stay eligible.
- **Rejected, by reasoning.** Confirming a suspicion by a stalled write: with a firewalled IPC port, one large or slow write would leave single replicas for 10 minutes.
  Attributing a failed pipeline to any suspect: a wrong suspect would be excluded in place of a DataNode that has really failed.
- **Cost.** The greatest age is 4.4 s (the tester's script, one run, both DataNodes in turn), against 1.5 s in 0.5.0. A process opens at most one connection a second to each suspect.
  An erasure-coded block, or one that several unreachable DataNodes would leave with one replica, still waits for Hadoop's timeout.
- **Tests.** `DataNodeMonitorTest`, of which four cases fail without the fix, and `TransferPortProbeTest`.
