# Excluded namespaces filled the heap while capture waited

- **Found by** an independent tester (a model). With 2,100 standbys and five minutes without a master, a server ran out of memory, and each other one held 560,000 losses.
- **Cause.** Every pass adds a loss for each namespace that a RegionServer excludes, and a collection removed them only up to the resolved time.
- **Fix.** A collection merges a namespace's adjacent losses once it has eight. It uses the existing change that replaces slices, so older agents apply it alike. Merging inside the state machine would have made their states differ.
- **Rejected.** Omitting the loss where the agent's own settings exclude the namespace: another agent may already include it.
- **Left.** Each pass still commits one loss for each such namespace.
- **Test.** `BatchCollectorTest.lossesOfExcludedNamespacesCostBoundedMemoryAndCalls`.
