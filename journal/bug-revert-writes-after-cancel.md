# A cancelled revert wrote another batch

- **Found by:** an independent tester (a model).
- **Symptom:** 1,000 rows changed after the job was shown as cancelled.
- **Cause:** The state was checked before the wait for the link.
- **Fix:** A conditional commit precedes each write. A cancellation either prevents it, or waits until the write has ended; the job is shown as running until then.
- **Cost:** One commit for each batch. `reverts cancel` can take seconds, and fails after 20 s although it takes effect.
- **Test:** `LaterChangeCases.checkChangesDuringTheJob`.
- **The tester's script:** passes.
