# Suspicions about the servers

None of these was reproduced or fixed.

- A restore decides at its submission whether it creates its namespace. By reading, `HBaseRestoreTarget.publish` then applies the restored grants and quotas to a namespace that somebody else created meanwhile.
- By reading, a directory repository whose mount is missing looks like an emptied one: `FileObjectStore` creates the missing directories.
- By reading, a tenant's token can start any number of restores.
- Not examined: a region procedure that HBase never finishes; the proof of net changes while the link is idle; an HDFS block without a readable replica; a client that copies the standby's fence; agents that pick different arbiters; large promoted tenants that occupy all of `BranchService`'s threads; `seed export` needing an operator's token at the source; `uninstall --dry-run` missing an agent of release 0.2.0.
