# The source's id was healthy and current after a promotion

- **Found by** an independent tester (a model).
- **Symptom.** `tallow status SOURCE_ID` and its dashboard page showed `healthy`, a recovery point of a second ago and "No gaps", although that id lacks every write since the promotion. During a rejoin's baseline, the tenant's name showed the same false recovery point.
- **Cause.** The fenced source goes on logging idle ranges under its id. Only the status for a tenant's token left out the cuts in the divergence, and only while it was open.
- **Fix.** Every status ends the recovery point at the promotion, until a chain has a cut after the divergence. The source's id is `paused`, with the cause and the current id. The timeline shows the divergence as a gap that names the id with those writes, so it lists no time that a restore by name refuses. The promoted copy's timeline begins with the earlier cuts and the hole before its baseline, and the dashboard shows no standby lag for it.
- **Cost.** The source's unsent writes are still restorable under its id, but the timeline does not list their times; `failback --dry-run` does.
- **Tests.** `PromotedScopeTest.operatorSeesNoRecoveryPointOfTheDeposedSource`, `TimelineViewTest`.
