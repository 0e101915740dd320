# Two jobs of one revert counted conflicts that no client caused

- **Found by** an independent tester (a model), with clients that only deleted rows.
- **Symptom.** The jobs reported `later_write` conflicts, although no client had put anything.
- **Cause.** One job's put followed a client's delete. The other job read that put before its log had it. Only the log has the tag that tells a revert's write from a client's.
- **Fix.** While another job writes to the same rows, a row with a `later_write` conflict is planned once more, after the log has passed the first read.
- **Cost.** A batch with such a conflict lists the jobs, and waits a second or two if another one is running.
- **Test.** `RevertRunnerTest.unloggedPutOfAConcurrentJobIsNoConflict`.
