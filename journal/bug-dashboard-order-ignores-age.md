# "Worst first" ignored the age

- **Found by:** an independent tester (a model).
- **Symptom:** Tenants of one state were in alphabetical order, and the order froze without notice.
- **Cause:** The rank had only the state.
- **Fix:** The rank includes the used tenths of the target. A note shows while the order is frozen.
- **Cost:** None.
- **Test:** `DashboardPageIT.tenantsOfOneStateAreOrderedByAgeAndAFrozenOrderIsAnnounced`.
- **The tester's script:** none.
