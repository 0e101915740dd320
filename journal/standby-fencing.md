# Fencing the standby

## Problem

A timed-out put can land after its retry and after a later put with the same timestamp. Bulk loads
and DDL have the same race, and their client calls carry no request attributes.

## Options

| where the epoch travels | result |
| --- | --- |
| Mutation attribute | Does not cover bulk loads or DDL. |
| One connection per tenant | 400 connections with their ZooKeeper sessions. |
| A connection attribute naming a session that tenants share | Chosen. A tenant never uses a session for two epochs, so a failure opens at most one new session. |

The fence is a namespace property. ZooKeeper was rejected because HBase may lose it; the property
also disappears with the data, which is how a wiped standby is noticed. A region reads it at its
first write after opening, so moves and splits need no hand-over.

The client's own retries are the hazard, so mutations are sent with one attempt, and only explicit
rejections (region moved, too busy) are repeated under the same epoch.

Each step commits its target before it writes. That costs a second catalog commit per step. Marking
everything up to the end of the log as possibly applied would save it, but would send a whole
backlog through the slower replay path after every restart.

## Repository rollbacks

The epoch alone revealed an older repository only if it had been renewed since. The mark of completed
steps does not suffice either: a step that was interrupted has written rows and no mark, and after a
baseline from an older repository the mark is too high for good. So each step also records its target in
the standby, in a column of its epoch, before it writes. That is one more synced put per step.
