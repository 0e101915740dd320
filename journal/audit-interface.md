# Audit of the interface

The command line was checked from outside, with a stock HBase client that had only the ZooKeeper
addresses of `cluster.json`. The cluster had one RegionServer, agent and server at each site, and a
`log.cap` of 32 MB. Tables were compared by a checksum over every version's row, qualifier, timestamp
and value.

## Results

| area | result |
| --- | --- |
| `--backup`, `--latest`, `--time` 2 ms before and after a `SKIP_WAL` put, `--table`, row range, `--site source`, the `default` namespace, later tenants | expected rows |
| restore over existing tables, in a gap, in the future, of a running or cancelled full | refused, exit code 1 |
| standby after an outage, three breaches, a pause, and an agent and server crash | equal to the source; read-only until promoted |
| 40 MB written with the link down | only the writer was evicted; sampled retained bytes stayed under the cap |
| incremental during another tenant's full at 2 Mbps | complete in 2 s |
| `backup cancel`, `expire`, `drops`, `restores show`, `cancel`, `tenant` actions | as documented |
| `status` with no agent, no server, or neither | answers, and names the problem |
| corrupt chunks | the restore fails and names the object, `verify` exits with 1, and the re-baseline restores exactly |
| option order, unknown tenants, bad times, live edits of nested and dotted keys | as documented |

No restore or standby returned wrong rows. Not run: `demo`, `init`, `standby failback`, `dev pause` and
`dev resume`, and anything with more than one RegionServer.

## Defects fixed

| defect | cause | change |
| --- | --- | --- |
| With the link down, a second breach produced no event, and the first event's range grew over a restorable window | A tenant that is idle after its re-baseline seals nothing, so its next gap touches the previous one, and touching gaps were joined | Admitting a baseline records `rebaseline_started`; gaps are not joined across it |
| `gap_from` preceded `restorable_to` by the tenant's idle time | The source knows only its last sealed segment | `events` starts an eviction at the end of the log that the remote site received |
| `restore --time` just after a write was refused | Its log was in transit | The command waits until 30 s after the cut |
| Appending a second `tenants:` block made the file invalid | Strict detection of repeated YAML keys | Blocks are merged; a second value for one key is still an error |
| An illegal `--to-namespace` exited with 1 | It was reported as a refusal | It is bad usage, and exits with 2 |
| The time that `backup drops` prints restores a disabled table, with no next step | HBase disables before it drops | The warning gives the cause and the `enable` command |

## Left as it is

- `backup drops` does not print a time before the disable. The table's last writes and its disable are
  stamped by different clocks, so that time could silently lack them.
- With the remote site unreachable, `gap_from` can still be too early. Only the remote site knows which
  idle ranges it has stored, and recording them at the source would make idle tenants write. The error
  overstates the loss, never the restorable window.
