# Health needs evidence for both consumers

With the remote HBase dead after a gap, 148 of 151 tenants were `healthy` and had no lag metric: only a
stalled standby counted, and one that awaited its load could not stall. In a normal catch-up, 143 of
484 were `stalled`: the rule assumed that the smallest backlog is sent first, and that a standby's
watermark moves within the lag limit.

| question | choice | rejected |
| --- | --- | --- |
| When is a standby stalled? | It fails, or has had work and made no progress for 2 minutes. Time without work does not count. | "No other standby advances": one stuck tenant would never show. |
| How does a job's cause reach the status? | Each process publishes its stalls as an advisory object that expires. It writes nothing while it has none. | A commit in the tenant's log: that log is often what fails, and a dead process could not take its report back. |
| Which events are one gap? | Those with one id, which the spool assigns. | Messages with their digits removed, as before: a new wording split a gap. |

About 5,000 `rebaseline_started` events had pushed the breaches out of the list. The probable cause is that capture finds
one loss file by file, and each piece was admitted again. A piece that ends before the admission now keeps the gap's id,
and a full list drops its most frequent type first.

## The dashboard

Replacing the table on each refresh cleared the selection and the focus. The page now patches its nodes in
place, in 25 lines; a framework would have needed a build step. Sorting by age moved rows on every refresh,
so rows sort by rank and name. `DashboardIT` uses Selenium, because dumping the DOM cannot press keys. Its
screenshots showed two faults that no assertion had: axis labels wrapped at phone width, and a new
tenant's chain was invisible beside 30 days of history.
