# One lost object deleted a whole kept full

- **Found by:** an independent tester (a model).
- **Symptom:** A full that `keep-yearly` retained turned `failed`, and the next maintenance pass deleted it before the scrub or an operator could repair it.
- **Cause:** `RetentionPolicy.selectKeptFulls` considered only complete fulls.
- **Fix:** Damaged and suspect fulls keep their periods. The selection among complete fulls is kept too, so a damaged full displaces none.
- **Cost:** Such a full takes space until its period ends or `backup expire` removes it.
- **Test:** `KeepTest.damagedKeptFullStaysRepairableBesideTheNextFullOfItsPeriod`.
- **The tester's script:** passes.
