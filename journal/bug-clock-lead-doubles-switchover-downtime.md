# Idle log doubles a switchover's wait for the clock, and gives a promotion a false warning

Open. No data is lost. Both symptoms contradict "Promote" in `docs/standby.md`, and remain after bfc725f0, by which idle log after the drain does not count.

- **Found by:** an independent tester (a model), at 7a18ba1e, on two clusters.
- **Symptom:**
  1. With the source's clock 20 s ahead, a switchover stops writes for 42 to 44 s, against 3 s without an offset.
  2. A first promotion that has waited warns that puts have no effect for another 20 s, although they have.
- **Cause:**
  1. `advanceDrain` waits 20 s for the barrier, while the source's idle log goes on. The term's boundary is the log's end after that wait, so it leads by 20 s again, and `Switchovers.awaitsTargetLog` waits for it in `activating`. This may be older than bfc725f0.
  2. The warning's time is the sync point, which includes that idle log. Not confirmed: `StandbyRoutes.promoteTenant` probably reads the promoted copy's id by then, whose state has no drain to limit `ClockLead.computeMaxTimestamp`.
- **Fix:** None was tried.
- **Test:** `SwitchoverClockLeadTest.switchoverWaitsOnlyOnceForTheSourcesClock` is expected to fail. The false warning has no test.

## Trigger

1. On a dev cluster with one RegionServer at each site, kill the source's master and RegionServer. Start both with their clocks 20 s ahead (libfaketime, `+20s`). All other processes keep the true time.
2. Create the namespaces `switched` and `promoted`, each with a table `t`. Wait until each tenant is `healthy` and has a sync point, then put `a=old` into its table.
3. Run `tallow standby switchover switched --to remote`. It reports that writes stopped for over 35 s.
4. Meanwhile, run `tallow standby promote promoted` twice, then put `a=new` at the remote site and scan the table. The commands' output says that a put "has no effect", and the scan returns `new`.

The control omits the clock offset.
