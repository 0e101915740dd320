# Tenants stalled for half a minute when a paused server returned

- **Found by** `tallow bench --peak-faults` on a machine at a load average of 300 to 400. After a server's return, the worst age was 28.8, 32.9, 27.2 and 12.7 s in four tries, and nothing was logged.
- **Cause.** Three thread dumps of the returned server, two of them 12 s apart in one stall, had its attachment in `GroupLogs.closeTails`. A tenant's move commits a close to its former server's log.
  That server still has other tenants. When storage is slow it commits without a pause, from its cache, while the other process must read the log before each attempt. So it wins nearly every race.

| option | verdict |
| --- | --- |
| The writer pauses between commits | Costs every tenant's age, all the time. |
| The writer pauses on request | It cannot know for how long, and its other tenants wait. |
| Seal the whole log | Needs to win the same race. |
| Notify the writer, which closes the tails before its next commit | Chosen. Only a writer that commits can cause the starvation, and a lost or late request is harmless. |

`GroupLogFaultTest.tenantMovesAlthoughItsFormerWriterWinsEveryRace` fails without it. With it, a return had a worst age of 3.2 s on a quiet machine, where the former code was not measured; the fix was not measured again at that load average.
A gap or a drop closes a tail through the same method.
