# Cuts are exact only within the clocks' error (open)

- **Found by:** a developer (a model); it was a documented limit.
- **Symptom:** A cut at time T can lack a write that was acknowledged just before T, or have one that began just after. The same holds for `wait` and incrementals. Whole WAL entries and each row's order are kept.
- **Cause:** [Commit times](capture-commit-times.md) come from the clocks of the RegionServers and agents.
- **Fix:** An error of over 30 s [is detected](bug-agent-clock-step-persists.md). For a given T, no fix removes a smaller one, because no process knows the true time. `wait --time now` and incrementals could ask every RegionServer for its WAL position instead; that was not attempted.
- **Test:** No expected failure exists. One for a given T could never pass, and none was written for `wait` and incrementals. The simulation checks that a cut's error stays within the clocks' (`Scenario.getUncertaintyMillis`).
