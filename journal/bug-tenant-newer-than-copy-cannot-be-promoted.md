# A tenant that was newer than the second copy could not be promoted

- **Found by:** an independent tester (a model).
- **Symptom:** After the loss of the source and the repository, `promote --all` omitted the tenant, and `promote TENANT` answered "unknown tenant". Its standby was intact.
- **Cause:** Only an agent's log registered the id of a standby.
- **Fix:** `LostStandbys` registers the id in a standby's fence, if two listings find it and its name has no later id. The applier then finds the copy ahead of the catalog, and keeps it.
- **Cost:** One listing of the remote namespaces every 10 s for each server. The printed sync point is the tenant's creation; the event `standby_rebaseline` has the copy's time.
- **Test:** `LostStandbysTest`.
