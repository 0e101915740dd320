# A full repository keeps a failback in `freezing` or `replaced` from being abandoned (open)

- **Found by** an independent tester (a model).
- **Symptom.** The repository filled while a failback was in `frozen`. `standby promote` failed until there was space, so neither site accepted writes.
- **Cause.** The abandonment and the epoch of the unfreezing both needed a commit.
- **Fix.** If the repository has no space, the request unfreezes the copy without a commit, in `frozen`, `sending`, `staged` and `reverting`. Every later step checks the fence first, and abandons the failback of a writable copy. If the failback has passed `staged` meanwhile, the request freezes the copy again and fails.
- **Open.** In `replaced`, another server may have checked the fence and be about to commit `protected`, which would lose the copy's new writes. In `freezing`, a server would freeze the copy again. Both need a record outside the repository. So does `requested`, as a second tester (a model) showed: the copy stays writable, but the failback continues once there is space.
- **Cost.** A repeated request in `reverting` makes two commits.
- **Test.** `FailbackAbandonerTest`. Its `copyBecomesWritableAfterTheSourceWasReplaced` is expected to fail.
- **The tester's script:** passes.
