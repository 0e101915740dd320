# Fixes that are written but not merged

They are in `data/unmerged/`. None has passed the whole suite. Delete each file when it is merged.

| file | fixes | state |
| --- | --- | --- |
| `holds.patch.gz` | a timed-out release that ends a later hold; holds and revocations across an older repository; a table in a rebuilt source; a damaged finished promotion; erasure of a dropped promoted tenant; holds during a failback | Three testers' scripts pass. **`SimulationTest.promisesHoldWhenCopiesReplaceTheStores` fails with it**, undiagnosed: seed 68, at 93,239 ms, P5. `n0@1800000033502` has no recovery point and its log ends at 1800000019851, while the source seals `n0@1800000001986`. |
| `refused-failback.diff.gz` | a failback of a paused tenant waits | Applies after the first. Untested. |
| `promoted-retention-test.diff.gz` | only the test of [the promoted copy's retention](bug-promotion-drops-recorded-retention.md) | Not run. |
