# A gap after an older spool can be reported as a loss of the repository (open)

- **Found by:** a developer (a model), in 11 of 5,000 seeds of the store-swap simulation on d7d69324. The first is seed 109.
- **Symptom:** A namespace is dropped and created again, and an older copy replaces the spool. The new tenant's log starts with a gap whose cause is `repository_loss`, although the repository is intact. The gap is reported and the tenant gets a baseline.
- **Cause:** The older spool releases the new tenant's first log as its predecessor's. `ReceivedLog` then sees released log and an empty catalog, as it does after the repository was emptied.
- **Fix:** Not attempted. The server needs evidence of which store went back.
- **Test:** None fails. `BoundedRetention.followsRepeatedDrop` excuses this cause, and a fix must remove it. A seed cannot be an expected failure, because any change to the order of storage calls changes what it does. No scripted history reproduces it yet.
