# An incremental and `wait --time now` compared the clocks of two sites

- **Found by:** a developer (a model); it was a documented limit.
- **Symptom:** With the source's clocks ahead of the server's or the command's, both returned at once, and lacked the writes of that interval.
- **Cause:** They waited until the log had passed their own clock's time.
- **Fix:** They also wait for a barrier. The client generates an id, and the tenant's agent starts the barrier after it has polled that id (`BarrierRequests`, `RequestedBarriers`). The barrier ends once every RegionServer was sampled again and read up to that sample. Its commit time covers every earlier write, whatever the clocks say.
- **Cost:** Both take up to two more capture intervals, and time out while an agent of 0.3.0 owns the tenant. `wait` uses a new route, so it needs upgraded servers.
- **Test:** `BackupRoutesTest.incrementalWaitsForABarrierAlthoughTheLogHasPassedTheRequestTime`, `WaitCommandTest` and `RequestedBarriersTest`. `OperatorIT` runs both commands on a cluster, without a clock error.
