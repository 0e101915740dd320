# A promoted tenant's baseline began again when its server restarted

- **Found by:** a developer (a model), as a cost of [an earlier fix](bug-full-completes-twice.md).
- **Symptom:** After a first promotion, each restart of a server discarded the running baseline, which takes hours for a large tenant.
- **Cause:** A full must not get a second cut after a rollback of the whole remote site, and a server could not tell its own restart from that.
- **Fix:** The markers and the remote spool, which record a full's first cut, lie in the remote HBase's root directory. They cannot have gone back while its master kept running. So a full starts again only if it is older than both the server and that master.
- **Cost:** One request to the master every 3 s for each promoted copy with a running full. The comparison trusts the master's clock.
- **Not fixed:** One server still reads the whole tenant. Servers have no requests among themselves by which the others could send it chunks.
- **Test:** `RepeatedFullTest.fullOfAPromotedCopyOutlastsItsServerUnlessTheMasterRestartsToo`.
