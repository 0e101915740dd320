# Withdrawn fixes

The commits from e534715b to c3f0b03a fix about 65 more bugs. The commit after them withdraws them all, because the suite failed on c3f0b03a. Revert that commit to bring them back,
with their tests, journal files and known issues. `git show c3f0b03a:journal/bugs.md` lists the bugs; those that [Bugs](bugs.md) lacks are open in this code, without a test.

| failure on c3f0b03a | what is known |
| --- | --- |
| `StaleTableIT.rebaselineKeepsTheCopyAndItsProgress` | A fault of a new test: `PromotionCases.cutOfAKeptCopyHasNoPurgedTombstone` must call `deleteSnapshots`. |
| `DifferentialFullIT.rebaselineSharesUnchangedStoreFilesWithoutReadingThem` | The re-baseline did not end in 5 min, and the next test's full not in 10. No daemon logged an error. Probably it read the table at the test's 5 kB/s instead of sharing its files. The baseline had begun during the writes, so the store had three files. A run on d6f79d33 was seen waiting in that next test too. |
| One of three runs of `tools/cost-benchmark` | It did not end in 260 s, against the usual 195 s, and used half the CPU time. It left no output. |

Run alone, the re-baseline test passed once each on ten commits, e534715b and c3f0b03a among them. The cause is therefore a race, which e534715b may have too. In both stalled runs, the flushes had 56,000, 4,000 and 1 cells.
`data/stalled-rebaseline.tar.xz` has the logs.
