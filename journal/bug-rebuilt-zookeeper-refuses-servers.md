# Servers could not reach a rebuilt source until its ZooKeeper had caught up

- **Found by** `SourceRepairIT.failbackRebuildsAnEmptySource`, in one of two runs after servers began to poll the source's records.
- **Symptom.** A failback to a rebuilt source stayed at "loading the standby" for four minutes. After a long-lived ensemble, it would have lasted until the servers' restart.
- **Cause.** ZooKeeper refuses a client that has seen a later transaction than its own last one. HBase replaces its read-only client only after 60 s without a request, and the polls and their retries left no such pause.
- **Fix.** Connections to the other site close that client after 100 ms without a request, which the pause between two retries exceeds.
- **Cost.** Most lookups of the source's master or meta region open a new ZooKeeper session. HBase caches both.
- **Test.** `RebuiltZooKeeperTest`, which times out without the fix.
