# A pin without a holder blocked an erasure

- **Found by:** an independent tester (a model), once. The test below shows the symptom; which pin the tester met is unknown.
- **Symptom:** `tenant erase` named a restore that `tallow restores` did not list, for up to two days.
- **Cause:** Every unexpired pin but a verification's refused the erasure. A crash leaves the pins of standby steps, proofs and fulls, and a failed submission that of a restore.
- **Fix:** Only the pins of active restores, running drills and reverts count. The refusal names the pin and its expiry.
- **Cost:** A restore that is submitted during an erasure fails.
- **Test:** `RepairTest.pinWhoseHolderHasEndedDoesNotBlockAnErasure`.
- **The tester's script:** there is none.
