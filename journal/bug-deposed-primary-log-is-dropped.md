# The unsent log of a deposed primary was confirmed and dropped

- **Found by:** an independent tester (a model).
- **Symptom:** After a forced promotion of a tenant that had switched over, the old primary's last writes never reached the repository.
- **Cause:** Such a tenant has one id, whose log continues from the new primary. The other site's log was confirmed as far as that reached.
- **Fix:** The log from the boundary to the drained time is stored beside the tenant's log as an `UnsentLog`, and confirmed only then. `restore --backup` takes its id, which an event and `promote` print. It is verified and copied, and expires with the cut that it continues.
- **Rejected:** a second tenant id, which would need its own full or references into another id's directory and key. Also rejected: putting it into the tenant's log, where its times overlap the new primary's.
- **Cost:** Format 6. It gets no backfill, so only its end is restorable.
- **Test:** `ForcedPromotionTest.unsentLogOfADeposedPrimaryIsRestorableAndIsConfirmedOnlyOnceStored` and two more there; `SwitchoverCase.checkUnsentLog`.
