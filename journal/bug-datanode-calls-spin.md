# Calls to DataNodes spin, and agents never recover

Found with 120 DataNodes, when six agents restarted under 83 MB/s. Three DataNodes do not show it.

## Symptom

All six agents used all of their four cores, and the worst age grew by a second a second. Two were still in that state two minutes after the writes had stopped.
Each logged 1,300 to 5,300 times that a DataNode did not answer. All DataNodes were healthy.

## Cause

81% of an agent's CPU samples were in Hadoop's `IPC Parameter Sending Thread`. That thread polls its queue with the connection's idle time as the timeout, and Hadoop 3.4.2 sets that time to 0
in every proxy that it creates for a block. So each call to a DataNode occupies a core until its answer is read.

One slow HDFS call makes `DataNodeMonitor` ping all 120 DataNodes. The 120 spinning threads delay the answers beyond the timeout of 1 s, so the nodes become suspect, and each suspect is pinged in a loop.
Every other call is then slow too. Each pass also made such a call for each WAL, inside `DFSClient.open`.

## Fix

- `DataNodeClient` creates the block's identity itself, and keeps the connection for 20 ms. The plugin uses it too.
- A WAL of one block is reopened with the length that `DataNodeClient` reads, over a connection that lasts from pass to pass. Any other case takes Hadoop's path.

With both, the same agents restarted and caught up in 70 s, and that thread had under 3% of the samples. The two changes were not measured apart.

Still open: one slow call pings every DataNode that was used in the last 10 s, each over a new connection. That took 2.5 to 3% of a busy daemon's CPU time.
