# A paused RegionServer confirmed a cut that it had lost

- **Found by:** an independent tester (a model).
- **Symptom:** A complete full of a promoted copy lacked acknowledged rows.
- **Cause:** The expired server answered `RELEASE` from its old pin, after the region had been compacted elsewhere.
- **Fix:** `CutPin` answers `RELEASE` only while its server's WAL directory exists. The master renames it before any reassignment.
- **Cost:** One NameNode call per region and full. It needs the new remote plugin.
- **Test:** `CutPinTest.serverWhoseWalIsBeingSplitLosesTheCut`.
- **The tester's script:** passes.
