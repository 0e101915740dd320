# A crashed verification blocked an erasure

- **Found by:** an independent tester (a model).
- **Symptom:** `tenant erase` named a restore that did not exist, for a day.
- **Cause:** Any unexpired pin refused the erasure.
- **Fix:** A verification's pin no longer counts. It still delays the collector until it expires.
- **Cost:** A verification that runs during an erasure fails.
- **Test:** `RepairTest.pinOfAnInterruptedVerificationDoesNotBlockAnErasure`.
- **The tester's script:** passes.
