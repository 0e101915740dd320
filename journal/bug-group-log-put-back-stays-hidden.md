# A group log that was missing for 2 s stayed unreadable

- **Found by** an independent tester (a model), who moved the directory away under load and put every object back.
- **Symptom.** Confirmed cuts were refused, and became a gap after 10 minutes.
- **Cause.** The writer created its next commit in the empty directory. That looked like a stray commit after a rollback, so it was superseded by a checkpoint of the empty state, which hid all commits that returned. A seal or a collector's marker could likewise become the first commit of an empty log.
- **Fix.** A log whose packs exist has had commits, so its strays are not superseded while its history is missing. Objects return one by one, so after that the process waits until the listing has not changed for 30 s. A seal and a marker do not start an empty log.
- **Cost.** If only an older copy of the log is put back, its tenants wait 30 s longer.
- **Not covered.** A log without a stray commit that is put back slowly, object by object, looks like an older copy meanwhile; the runbook asks for one rename. If `group-packs/LOG/` is missing at the same time, nothing distinguishes the state from an emptied repository.
- **Test.** `MissingGroupLogTest`.
