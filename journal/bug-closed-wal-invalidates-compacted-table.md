# A WAL that closed during a major compaction invalidated the table

- **Found by** the fault campaign, seed 205 on e534715b, after 410 faults.
- **Symptom.** A `rebaseline` that no fault justified: "a plugin hook failed: java.io.IOException: Cannot append; log is closed".
  The RegionServer's roll had failed at 07:44:14.810, two major compactions at 14.893 and 14.944, and a snapshot's flush hook at 16.272. The server aborted at 16.395.
- **Cause.** After a failed roll, HBase closes its WALs some seconds before it aborts. A flush repeats the marker of each uncommitted purge, and took the refused append for a loss.
  A compaction whose marker was logged and whose commit was then refused counted as a loss too, because that check knew only the abort.
- **Fix.** A region with a closed WAL takes no write before its next opening, which loads the compaction's output. So the flush writes the purge's intent again, and that opening logs the marker after the snapshot.
  Any other failure of the append or of the compaction is still a loss.
- **Cost.** One record in the spool.
- **Not changed.** A WAL that closes between a region's open marker and the markers of its pending changes still invalidates the table: a read may already show what those markers describe.
- **Test.** `ClosedWalTest.closedWalDefersThePurgeToTheNextOpening`, on a real region. Both cases failed without the fix, one with the campaign's message.
