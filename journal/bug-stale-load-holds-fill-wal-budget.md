# An obsolete bulk load kept the budget for held files

- **Found by:** an independent tester (a model).
- **Symptom:** After a breach, 90 MB of one tenant's loaded files stayed held, and a later outage of 17 s gave another tenant a gap.
- **Cause:** Only a captured WAL marker released a loaded file, and that marker was in a released WAL.
- **Fix:** `HoldCollector` releases a file that no slice names once capture has passed a barrier that started 20 s after the hold was seen.
- **Cost:** One listing every 5 s, on one agent. An obsolete hold lasts for about 30 s after capture has caught up.
- **Test:** `HoldCollectorTest`.
- **The tester's script:** passes (one run).
