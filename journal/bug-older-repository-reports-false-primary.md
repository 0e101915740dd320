# A command reported the primary of an older repository

- **Found by:** the [random commands](random-commands.md), and with a lost source by an independent tester (a model).
- **Symptom:** `promote` printed `promoted` and loss `none`, and `switchover` printed `complete`, for a site that was read-only. That lasted until the recovery, and for ever if the source was lost too: no command then made the tenant writable.
- **Cause:** A request for the catalog's primary counted as done if a site was silent, and a poll read only the catalog. The recovery of a lost term waits for the source, unless the remote site is writable.
- **Fix:** `LostTermCheck` compares the remote site's record before either command reports success. A promotion whose target has a lost term starts a new one after 8 s without the other site, with an unknown sync point. If the older repository still has the tenant as a promoted copy, the command promotes its origin. It needs `--keep-copy` if that term had fenced the target or not loaded it.
- **Cost:** One or two calls of a master for each such answer, and up to 4 s if it is silent.
- **Remains:** A switchover to the catalog's primary is still `complete` while the remote site is silent, and until a server has found a lost first promotion. If the repository loses a forced promotion of the source before the remote site has heard of it, and the source is down, the remote site is primary again, and its old bound is printed; the source keeps its writes, fenced.
- **Test:** `SiteRecordRecoveryTest`, `CommandSimulationTest`.
