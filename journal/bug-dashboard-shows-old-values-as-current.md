# The dashboard showed old values as current

- **Found by:** an independent tester (a model).
- **Symptom:** With the link down, a full kept its rate and ETA, and the header said "Source down". With a paused NameNode, a status 18 s old was shown as current.
- **Cause:** The page ignored the state of the link, and any finished refresh cleared its warning.
- **Fix:** Without the link, a full has no rate or ETA. A site is "unreachable". After a slow refresh, the page states its age.
- **Cost:** None.
- **Test:** `DashboardPageIT.linkOutageShowsNoRateAndNoVerdictOnTheSource` and `statusThatWaitedForAnotherResponseIsMarkedAsOutdated`.
- **The tester's script:** none.
