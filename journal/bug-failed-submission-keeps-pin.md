# A failed request for a restore left a pin of two days

- **Found by:** a developer (a model), by reading.
- **Symptom:** If the job could not be stored, its pin stayed, which stops deletions and `tenant erase`.
- **Cause:** `Restores.submit` removed the pin only if planning failed.
- **Fix:** It removes the pin if the plan cannot be stored. It repeats a failed activation, whose outcome is unknown. If the repetition fails too, the job may still appear, so the pin stays until it expires. A first fix marked the job as failed, which the simulation rejected (seeds 13 and 439): every stored job must complete.
- **Cost:** None.
- **Test:** `RestoreFaultTest.failedSubmissionLeavesNeitherAPinNorARunningJob` and `submissionSucceedsIfTheResponseToItsActivationIsLost`.
- **The tester's script:** there is none.
