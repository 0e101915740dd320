# A restored snapshot made the next switchover report a standby loss

- **Found by:** an independent tester (a model).
- **Symptom:** After `restore_snapshot` at the primary and a switchover, the intact old primary got `standby_data_loss` and was reloaded.
- **Cause:** The restore removed files that the stores' lists still had, so the next opening marked the table as damaged.
- **Fix:** The master deletes the lists of the disabled table before the restore.
- **Cost:** A file that vanishes between the restore and the next opening is not noticed by its list.
- **Test:** `StandbyFileCases.onlyAnUnexplainedRemovalOfAFileIsALoss`.
