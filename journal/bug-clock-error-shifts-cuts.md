# A cut at a given time is exact only within the clocks' error (open)

- **Found by:** a developer (a model); it was a documented limit.
- **Symptom:** A cut at time T can lack a write that was acknowledged just before T, or have one that began just after. Whole WAL entries and each row's order are kept.
- **Cause:** [Commit times](capture-commit-times.md) come from the clocks of the RegionServers and agents.
- **Fixed parts:** An error of over 30 s [is detected](bug-agent-clock-step-persists.md). Incrementals and `wait --time now` [use no clock](bug-incremental-trusts-clocks.md) to cover earlier writes.
- **Why the rest has no fix:** T is a reading of the client's clock, which no process of Tallow sees. Take two runs in which all of Tallow's and HBase's processes see the same clock readings and messages, and whose client clocks differ by 1 s. A write lies before T in one run and after T in the other. Tallow stores the same bytes in both, so one cut is wrong. Measuring each RegionServer's offset from its agent would only shrink the error, to the agents' error plus a round trip.
- **Test:** `CaptureScenarioTest.cutsAreExactIfOnlyTheClocksOfRegionServersAreWrong` is expected to fail; that measurement would pass it. The simulation checks that a cut's error stays within the clocks' (`Scenario.getUncertaintyMillis`).
