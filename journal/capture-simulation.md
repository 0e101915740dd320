# The seeded simulation

## Pauses without threads

A pause between two storage calls needs other processes to run in the middle of a step. Threads with
a handoff would allow any interleaving at the cost of two context switches per call. Instead a
storage call runs the scheduler recursively, so pauses nest. It cannot produce two pauses that end in
the order they began, nor a race between two threads of one process.

## Determinism

3 of 100 seeds first differed between two runs. Commits carry random ids and are compressed, so their
sizes, and with them the checkpoint schedule and the number of storage calls, varied. Run names
decided which deletions a crash cut off. The in-memory store now lists metadata at a fixed size and a
wrapper names runs from the seed: 0 of 300 differ.

## Tight caps

P5 first failed on most seeds with a tight cap, where a shard held under two seconds of log. Part of
that was real (see `capture-commit-times.md`); the rest was a source that cannot keep pace, for which
P5 is not promised. The cap is now raised when the faults end, and P5 is checked after that.

## Planted bugs, first 60 seeds

| Bug | Seeds that fail | Promise |
| --- | --- | --- |
| order by start time | 52 | P1 |
| order by write time | 34 | P4, P1 |
| release before commit | 28 | P3 |
| no fence | 2 | P3 |

Those figures are from the first version, in which a model took the fulls and P4 was checked on the
log alone. With the production fulls and standby applier, of the first 200 seeds: order by start time
177, no fence 16, no fence at the standby 5.

## Cost

In that first version, on a machine shared with other work, 1,500 seeds took 44 s on 8 threads, and the week of 400 tenants
130 s on one. The profile is flat; commit logs are about half of it.

## Deletes

15% of writes also delete a column or the row, and regions compact. The shared column's fixed timestamp
puts it under every tombstone until a purge, which is the order-dependent case. The history keeps each
row's stored cells, and copies are compared by what is visible. 150 seeds passed on the first run, so a
planted bug that drops purges from the log shows that the check can fail.
