# A full repository kept a failback from being abandoned

- **Found by** two independent testers (models).
- **Symptom.** The repository filled during a failback. `standby promote` failed until there was space, so neither site accepted writes. In `requested` the copy stayed writable, but the failback continued once there was space.
- **Cause.** The abandonment and the epoch of the unfreezing both needed a commit.
- **Fix.** If the repository has no space, the request unfreezes the copy without a commit. Every later step checks the fence first, and abandons the failback of a writable copy. If the failback has passed `staged` meanwhile, the request freezes the copy again and fails.
- **Fix for `requested`, `freezing` and `replaced`.** A writable fence does not stop these, so the request first records the abandonment in table `hbase:tallow_standby`, which every step reads too. A server writes an intent there before it commits the end of `replaced`, and then reads the abandonment. The request reads the intents after its own write, and fails if it finds one.
- **Cost.** A repeated request in `reverting` makes two commits. If a server dies within its commit of that end while the repository is full, the request fails until there is space. Nothing distinguishes that server from a paused one whose commit would discard the copy's new writes.
- **Test.** `FailbackAbandonerTest`.
- **On a running cluster:** The first tester's script passed with the first fix. Abandonments in `requested` and `replaced` passed under an HDFS quota.
