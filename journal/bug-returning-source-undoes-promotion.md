# A returning source undid a promotion

- **Found by:** an independent tester (a model), before any release had it.
- **Symptom:** A tenant had switched over and back, and the remote site was rebuilt with an empty repository. After a promotion, the returning source became primary without the promoted copy's writes. Without a promotion, the new chain ended when its baseline completed, and the standby was fenced.
- **Cause:** [An earlier fix](bug-standby-is-backed-up-while-recovery-waits.md) let the source's record give the catalog its first record, once the catalog had a chain. The coordinator then recovered the source's old term, although a first promotion, which writes no record, had followed it.
- **Fix:** That part was first undone, which let a source's standby extend an older chain again. Now the source's record counts only if it names the remote site as primary, and the catalog has a chain and no promotion. A source that is primary again, as here, proves nothing against its own log.
- **Cost:** Each server lists the source's records every 10 s, if it can reach that master.
- **Test:** `SiteRecordRecoveryTest`. Its `lostTermIsFoundAfterTheRemoteSiteWasRolledBackToo` read only the remote site, so no fix could pass it; it now reads both, and also requires that the chain ends at the boundary.
