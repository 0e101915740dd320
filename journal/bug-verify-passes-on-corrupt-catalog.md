# `verify --deep` passed while the stored catalog or key was corrupt

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** With a checkpoint zeroed, `verify` printed `ok`. After the next restart nothing restored. Damaged keys and parity passed too.
- **Cause.** The verifier took the state and the keys from the server's caches, and never read parity.
- **Fix.** `verify`, and the tenant's server once an hour, open the stored log as a new process would. If it is damaged, a commit with a checkpoint replaces it from memory. They also read each copy of the tenant's and the shared key, and add copies until two are intact. `verify` computes damaged parity again. What cannot be repaired is a problem of `verify`, and a stall of the scrub.
- **Rejected.** Overwriting the checkpoint in place: after a rollback, a paused writer could replace a valid checkpoint of the same version. Deleting a key's damaged copy: it looks the same as one with a master key that this process lacks. For that reason a shared key without any intact copy is only reported.
- **Cost.** For each tenant and hour, one reading of its catalog and about ten calls for the keys. `verify` reads a sixteenth more of a large full.
- **Not covered.** A server that restarts within that hour has lost its state. Group logs and the shared logs of tokens and jobs are not checked.
- **Tests.** `CachedObjectRepairTest`, `ParityTest.parityThatIsLostWithoutAChangeOfTheCatalogIsReplaced`.
