# A put that skipped the WAL was never swept

- **Found by:** an independent tester (a model).
- **Symptom:** In an excluded namespace, `SKIP_WAL` puts with a TTL overwrote older values. After the namespace's inclusion, a major compaction and their expiry, the older values returned at both sites.
- **Cause:** A store learned its TTLs from WAL edits, which such a put lacks while the hooks are off. It requested no sweep, and compactions kept the displaced version for a discard that never came.
- **Fix:** The end of each batch accounts for the TTLs and timestamps of its puts that skipped the WAL, and requests a sweep.
- **Cost:** One check of each mutation's durability.
- **Test:** `DiscardHazardsTest.putThatSkippedTheWalUnderTheKillSwitchIsSwept`.
