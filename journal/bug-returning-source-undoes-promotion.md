# A returning source undid a promotion

- **Found by:** an independent tester (a model), before any release had it.
- **Symptom:** A tenant had switched over and back, and the remote site was rebuilt with an empty repository. After a promotion, the returning source became primary without the promoted copy's writes. Without a promotion, the new chain ended when its baseline completed, and the standby was fenced.
- **Cause:** [An earlier fix](bug-standby-is-backed-up-while-recovery-waits.md) let the source's record give the catalog its first record, once the catalog had a chain. The coordinator then recovered the source's old term, although a first promotion, which writes no record, had followed it.
- **Fix:** That part is undone: only the remote site's record reveals a lost first record. Conditions on the source's record were not tried.
- **Cost:** A source's standby can again extend an older chain with idle times, while the remote site does not show the lost term. `SiteRecordRecoveryTest.lostTermIsFoundAfterTheRemoteSiteWasRolledBackToo` is expected to fail.
- **Test:** Only the tester's scripts. `LostRecords` no longer takes the source's state.
