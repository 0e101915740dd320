# A RegionServer's lead of milliseconds makes net changes wait for their backfill

- **Found by** an independent tester (a model), on a cluster with a RegionServer 10 to 50 ms ahead of its master.
- **Symptom.** After an outage, one plain delete gave `backfill_required`, and the recovery point stayed at the outage's start. A promotion then had version 4 of 119.
- **Cause.** `Superseded.canExposeVersion` compares a tombstone's timestamp, on the RegionServer's clock, with its commit time, on the master's.
- **Open.** No fix was tried. A plain tolerance would also accept a tombstone that really masks a later put, so it needs a new argument for the proof.
- **Test.** `NetSegmentClockLeadTest`, expected to fail.
