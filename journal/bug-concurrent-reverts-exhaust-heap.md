# Reverts of several tables with large cells stopped the server at every start

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** Eight reverts of rows of 54 MB exhausted a heap of 2 GiB about 30 s after each start. No tenant's backups advanced.
- **Cause.** Each job's heap was bounded, but eight ran at once.
- **Fix.** A job that meets a row of over 4 MiB or 20,000 cells, or whose log has a cell of that size, needs the server's one turn. Without it, the job ends its attempt and keeps its position in a queue. A turn ends after a minute, between rows, if others wait.
- **Cost.** Such jobs run one at a time, and open their log again in each turn.
- **Test.** `RevertRunnerTest.onlyOneJobAtATimeReadsLargeRows` and `jobOfLargeRowsYieldsAfterItsTimeSlice`.
