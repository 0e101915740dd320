# A family name that is not UTF-8 aborted remote RegionServers

- **Found by:** an earlier audit, once.
- **Symptom:** After a crash of a remote RegionServer, opening a copy of such a family threw `NullPointerException` in HBase's WAL replay. HBase aborts a RegionServer on that, and assigns the region to the next.
- **Cause:** `HRegion` files each store's sequence id under the family's name after decoding and encoding it, and looks it up under the real name.
- **Fix:** Before a replay, the remote site's plugin adds the entry under the real name. The source keeps HBase's behaviour.
- **Cost:** None.
- **Test:** `StandbyReplayTest`, on a real region without a RegionServer.
- **The tester's script:** there is none.
