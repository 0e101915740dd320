# An agent clock that was briefly ahead shifted all later commit times

Found by an independent tester (a model). An agent ran for 20 s with its clock 2 h ahead. After the correction, restores by time, incrementals and a promotion lacked acknowledged rows.

**Cause.** Sample times never decrease, and nothing bounded the clock reading that became one.

**Fix.** A capture pass uses a clock reading only if the NameNode's clock, or else the master's, is within 30 s of it. Otherwise it fails with an error that names the clocks. A server also refuses an incremental while the log ends more than a minute after its own time.

**Cost.** Capture stalls while an agent's clock is wrong by more than 30 s. A smaller error still shifts cuts, for at most its own length after the correction. One marker is created and deleted per agent and minute.

**Test.** `ShardSpaceTest.refusedTimeDoesNotOutlastTheCorrectionOfTheClock` and `ClockVerifierTest`. The original reproduction passes on a cluster.
