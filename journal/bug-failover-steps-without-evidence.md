# Three failover steps lacked a check

- **Found by:** an independent tester (a model), by reading the code. None was reproduced on a cluster.
- **A server that resumed after a promotion and its failback recorded the promotion again,** which would fence the source. The record now needs the applier's epoch (`StandbyControlTest`).
- **A source that was rebuilt in phase `replaced` could end the failback with empty tables.** The agent now needs the source's own record of the replacement (`SourceFencesTest`).
  A failback that is in that phase while the agents are upgraded must be abandoned and repeated.
- **A failback's dry run ignored a hold.** It now refuses as the request does (`CopyReconcilerTest`).
