# A bulk load was compacted before its marker

- **Found by** the fault campaign, seed 205, after 887 faults.
- **Symptom.** A `rebaseline` that no fault justified: "a bulk load was compacted before its server stopped". The RegionServer reported it again after the spool was emptied.
  The file was committed at 08:34:59.768, its compaction began 4 ms later, and the server aborted at 08:35:03.225 because the load's marker had failed. Two other regions did the same.
- **Cause.** HBase requests a compaction after a load's commit and before its marker. The output enters the store's directory without the WAL, so the next opening archived the loaded file and could not log it.
- **Fix.** A compaction waits until the loads of its input files are logged. It fails if the WAL closes first, and the next opening logs the load as after any crash.
- **Cost.** Such a compaction waits for one WAL sync and one write to the spool. After 30 s it proceeds, and a crash then still invalidates the table.
- **Test.** `ClosedWalTest.loadWithoutAMarkerIsNotCompacted`, on a real region.
