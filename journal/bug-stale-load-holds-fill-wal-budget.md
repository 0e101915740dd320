# An obsolete bulk load keeps the budget for held files

**Open.** Found by an independent tester (a model). After a breach, 90 MB of one tenant's loaded files stayed held, and a later outage of 17 s gave another tenant a gap.

**Cause.** Only a captured WAL marker releases a loaded file. That marker was in a released WAL, and neither the gap nor the new baseline ends the hold.

**Test.** None yet: it needs the master's cleaners and an agent.
