# A restore by name did not find an earlier promotion's backup

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** After a second promotion, or a failback to a rebuilt source, `restore NAME --backup ID` was refused as an unknown backup. No wrong data was restored.
- **Cause:** `Restores.selectTenant` accepted only the name's current id, its origin and its own branches.
- **Fix:** It accepts every id that promotions and failbacks connect to the current one. An earlier customer of the name is not among them.
- **Cost:** None.
- **Test:** `LineageTest.nameRestoresTheFullOfAnEarlierPromotion` and `nameRestoresEarlierFullsAfterAFailbackToARebuiltSource`. Both failed with the fix disabled.
