# A revert wrote to a namespace that was dropped and created again

- **Found by:** an independent tester (a model), by reading; a developer (a model) reproduced it.
- **Symptom:** A resumed job created its dropped table in the new namespace. A batch that was written just after the drop left its rows there.
- **Cause:** An attempt only needed the log up to the job's submission. The check after a write ended at the namespace's drop, before it deleted anything.
- **Fix:** Each attempt first waits for current log. The plugin [refuses a write that follows the drop](bug-revert-write-follows-truncation.md).
- **Cost:** One more round trip of the log for each attempt.
- **Test:** `RevertRunnerTest.delayedJobCreatesNoTable*` and `noPutReachesARecreatedNamespace`, with a real repository and a scripted source.
