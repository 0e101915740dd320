# Large batches of small cells exhaust the agent's heap

**Open.** Found by an independent tester (a model). After an outage, 20 WALs with one entry of 800,000 cells each made an agent with 2 GiB run out of memory, also after a restart.

**Cause.** Probably that `PassReader` reads all streams concurrently and applies its byte limits only between entries, each of which is held as objects.

**Test.** None yet: it needs an agent process with a limited heap.
