# Barriers behind a stream that never catches up

## Problem

At 300 GB/h on one machine, an agent was paused for a minute. Afterwards one tenant's age grew by a second
each second, to 266 s, while the median stayed near 33 s and the link was 30 to 40% busy. It recovered within
ten seconds when a killed RegionServer blocked the clients. Later another tenant stalled for 126 s. Its recovery
point lay within a split of its region, it had nothing queued, and no sealer thread was working on it.

The first guesses were wrong: that the largest tenant starves on the link, and that its batches are copied away
under a long seal. An earlier run with this symptom had been put down to a full disk or a regression.

A region's opening is sealed only when every server of the tenant is captured up to a sample taken after the
opening was seen. A pass counted as captured only if it read to the end of its *own* sample. With no CPU to spare,
capture kept pace but stayed some 20 s behind, so it passed each sample a few passes late and none ever counted.
The barrier of a full and the hold of a bulk load waited for the same condition: that full took 252 s.
The lookahead scan did not help, because it starts only when a shard fills, and the cap was 4 TB.

## Options

| option | verdict |
| --- | --- |
| Start the lookahead whenever an opening waits | It parses the backlog twice, on agents that are already short of CPU, and ends no hold. |
| Keep one earlier sample per stream in the shard's state | A format change, and the wait is up to twice the lag. |
| Keep each server's uncaptured samples in memory | Chosen. A pass counts once the cursors have passed its ends. After a failed pass or a change of owner the samples are forgotten, which only delays. |

Two tests in `BacklogWorkTest` fail without the change. With samples that count before they are read, the
simulation violates P1 at its second seed.

## Result

One run before and one after, with the same seed. Other commits lie between them, and the first shared the machine with compilers.

| | 32eeb6c | 5972f26 |
| --- | --- | --- |
| worst age during the faults | 266 s | 65 s |
| worst p99 age in a period | 63 s | 44 s |
| longest full | 252 s | 120 s |
