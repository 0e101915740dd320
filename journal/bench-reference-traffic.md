# Traffic with deletes, and its checker

## Problem

`tallow bench` sent only puts to regions that never changed. A trial with ordinary traffic put the
largest standbys 23 minutes behind, and the benchmark showed nothing. The history checker handles every
mutation, but it reads each row back and keeps 1 kB per request, so it cannot run at 83 MB/s.

## Options

| option | outcome |
| --- | --- |
| A small history table beside the large put table | Rejected: the cost of a purge arises in the table that has the log. |
| Random deletes of earlier rows | Rejected: a delete in doubt makes a row optional, and the checker would have to keep every key. |
| Temporary rows, deleted two batches later | Chosen. Few exist at any cut, so they are matched one by one, and all other rows stay in bucket sums. |

The unit of comparison changed from a row to a version. A hot row shows its last three puts, fewer if
newer versions displace them. One overwrite in 32 also deletes the older versions atomically; the key and
timestamp say which, so the checker needs no record of it. Each stream has a counter whose results bound
its value at a cut. The record grew from 24 to 32 bytes per batch.

## What failed

The first version put each increment into the batch of puts. On separate machines the rate fell to
4.5 MB/s, and some increments returned an empty result, which killed their writers. The likely cause is
that HBase checks a batch's nonce once per mini-batch. With the increment as its own request, one client
holds 83 MB/s.

Eight million rows (12 GB) are scanned and regenerated in about 70 s on eight cores. The checker runs on one host,
whose network then limits it, so a table of 500 GB would take about 45 minutes per copy.

## What it shows

On commit 6d87944, with 32 + 24 RegionServers and 6.5 minutes of this traffic, the worst standby lag was 40 s,
not minutes. The earlier trial ran for 38 minutes and compacted whole tables. So this benchmark has not
reproduced that lag; `StandbyBenchmark` has, for a single step.
