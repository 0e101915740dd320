# A failed request for a restore left a pin of two days

- **Found by:** a developer (a model), by reading.
- **Symptom:** If the job could not be stored, its pin stayed, which stops deletions and `tenant erase`.
- **Cause:** `Restores.submit` removed the pin only if planning failed.
- **Fix:** It marks the job as failed, because the write may still take effect, and then removes the pin. If the repository refuses those writes too, the pin stays until it expires.
- **Cost:** None.
- **Test:** `RestoreFaultTest.failedSubmissionLeavesNeitherAPinNorARunningJob`.
- **The tester's script:** there is none.
