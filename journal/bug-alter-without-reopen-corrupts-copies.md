# Copies stayed wrong after an alter that did not reopen regions

Found by an independent tester (a model).

**Symptom.** An alter with `REOPEN_REGIONS => false` enabled `NEW_VERSION_BEHAVIOR`, or raised `VERSIONS` of 513 stores.
After the regions had flushed and reopened, the standby and restores had cells that the source lacked.

**Cause.** The table was invalidated once, at the alter. Its regions kept discarding cells by the former descriptor
after the table full.

**Fix.** At such an alter, the master records each open region with its open sequence id (`StaleRegions`, stored under
`stale-regions/`). It forgets those that close before the alter ends. When any other closes, splits, merges or crashes,
the master's next sample records a loss of the table, which starts another table full. The discarded cells cannot be
logged: no record says which they were.

**Cost.** A gap and a table full for each group of regions that reopens late, and possibly one more after a change of
master. An alter that reopens its regions costs one more record and no further gap.

**Not covered.** A region that is opening during the alter is not recorded. Splits, merges, crashes and a change of
master were not run.

**Test.** `StaleRegionIT.regionThatReopensLongAfterAnInvalidatingAlterIsALossOfItsTable`. It failed without the fix.

**The tester's script.** Its steps passed once after the fix, on a cluster shared with three other cases.
