# Agents that reach different servers exceed `link.bandwidth` (open)

- **Found by** a developer (a model), by reading, and reproduced in a test.
- **Symptom.** Two agents that reported to different arbiters sent 20 MB/s on a budget of 10 MB/s. No data is affected.
- **Cause.** An agent picks its arbiter among the servers that it reaches, and each arbiter grants the whole budget.
- **Considered and not built.** An equal share for each active arbiter would let one nearly idle agent halve the others' rate during a partition, which endangers their recovery points. A fix must exchange the arbiters' demands between the servers.
- **Test.** `LinkArbiterTest.agentsThatReachDifferentServersShareTheBudget`, which is expected to fail.
