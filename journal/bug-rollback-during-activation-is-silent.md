# A new primary that was rolled back during its activation lost writes without an event

- **Found by** an independent tester (a model), by [reading](audit-primary-record.md).
- **Symptom.** The target of a switchover became writable, and returned to its drained state before the catalog reached phase `ACTIVE`. It was activated again, and the chains continued over its lost writes.
- **Cause.** The site's record was taken as proof that it had never been activated. No record at the site can prove that, because a copy can be taken after any of them.
- **Fix.** Every rollback restarts the master, and a record is stored only by the master that was read. So the commit that confirms or forces a term keeps that master's start time. If another master lacks the term, a `capture_loss` gap names the period before it is activated.
- **Rejected.** Asking an operator leaves no writable site after a mere failover of the master. A commit just before the request would narrow the doubt, but adds to every switchover's downtime.
- **Cost.** A master that restarts between that commit and its record costs a baseline and a reload of the standby, with a false report. The period is the old primary's role change, which lasts as long as that site is silent. Format 6 has one more field.
- **Tests.** `SwitchoverRollbackTest`, whose rollback now restarts the master, as `PrimarySite` specifies. The simulation has the fault `ACTIVATION_ROLLBACK`, the invariant `LostActivationIsReported` and the planted bug `ROLLBACK_KEEPS_MASTER`.
