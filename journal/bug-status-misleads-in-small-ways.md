# `status`, the dashboard and the webhook omitted or misnamed seven things

Independent testers (models) found these on clusters, except the last, which a reading of the alerts' sources showed.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| After a forced promotion, only the command said that the old primary may accept writes. | No report had the drain. | The tenant's cause says so until the drain or the fence is proven. It is no stall, because a lost site never answers. The status of a promoted copy's own id lacks the warning; that of its name has it. | `RemoteReporterTest.statusWarns…` |
| One id's success cleared the stall of another id of its namespace. | Stalls were keyed by name. | Jobs that run for each id key them by id. | `KeyedJobStallTest` |
| A stalled standby was reported as "primary has made no progress". | That was the name of the job that gives both sites their roles. | The report says what the job does. | none |
| A standby's first error stayed for 14 minutes after its cause had gone (R60). | Only a success replaced it. | Every fifth failure replaces it, which costs at most a commit in 75 s. | `StandbyErrorTest` |
| Stored bytes were intermittently unknown. | Only one caller got a listing's result, and a newer published report without it replaced that caller's. | The meter keeps its results. | `RemoteReporterTest.storedBytesStayKnown…` |
| The dashboard did not say that the link is the limit, and the labels of its time axis overlapped at 1,280 px. | | It shows `link.limited`. A narrow axis has fewer labels. | `DashboardPageIT` |
| The gap of one table reached no webhook. | `rebaseline` was not among the losses. | It is an alert of the remote site. | `AlertSourceTest` |
