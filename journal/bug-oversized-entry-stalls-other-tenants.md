# An entry too large for a shard stalled the other tenants of its RegionServer

- **Found by:** an independent tester (a model).
- **Symptom:** One tenant wrote a batch of 800,000 cells, which exceeded half of a capture shard, while another sent single puts. The second tenant's recovery point stood still for minutes.
- **Cause:** A slow read that exceeded the shard was repeated with one entry. The next round decoded the large entry again, so capture advanced by one small entry for each decoding.
- **Fix:** Such a read is first repeated up to the next large entry. That entry then starts a read, and only its tenant gets the gap.
- **Cost:** None.
- **Test:** `PassReaderTest.slowOversizedEntryIsNotDecodedAgainForEachEntryBeforeIt`, which fails without the fix.
- **On a cluster:** the tester's script passes (one run).
