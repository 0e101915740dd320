# Fixes that are written but not merged

They are in `data/unmerged/`. None has passed the whole suite. Delete each file when it is merged.

| file | fixes | state |
| --- | --- | --- |
| `refused-failback.diff.gz` | a failback of a paused tenant waits | Applies after the first. Untested. |
| `promoted-retention-test.diff.gz` | only the test of [the promoted copy's retention](bug-promotion-drops-recorded-retention.md) | Not run. |
