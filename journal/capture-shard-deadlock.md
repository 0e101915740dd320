# A burst deadlocked a capture shard

## Problem

Loading 800 MB into one tenant in 15 s, with `log.cap` at 10 GB, cost that tenant a gap after
`capture.stall-timeout`, although every process was healthy. The log named a server that shared its
shard with another one.

## Cause

This was inferred from the log and the code. A server with the lower rate covers more time per byte,
so its entries lie ahead of the tenant's resolved time and cannot be sealed. Once they filled half
of the shard, only the most delayed stream was read, but with a whole batch as its limit. Capture may
fill three quarters of a shard and a batch is one quarter, so that read never fitted again.

The simulation missed it: with two or three shards and a tiny cap its reads are split among several
streams, and a batch is at most a fifth of a shard in the backlog scenario. A new scripted history with
one shard passed on the faulty code for the same reason, and was dropped.

## Fix

A pass reads at most half of the shard's free space. `ShardSpaceTest` fails without that, and the
same load then ran without a gap.
