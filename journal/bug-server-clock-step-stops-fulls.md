# A server clock that was briefly ahead stopped scheduled fulls and drills

Found by an independent tester (a model). A server ran for 25 s with its clock 12 h ahead. After the correction it started no full and no drill.

**Cause.** The schedules waited for the stored start time, which lay in the future.

**Fix.** The schedules of fulls, drills and scrubs, and the delay after a failed or cancelled full, ignore a time that is more than a minute ahead.

**Cost.** One extra full, drill and scrub after such a step.

**Test.** `ChainTest.startTimesFromAClockThatWasAheadDelayNoFull`. The original reproduction passes on a cluster.
