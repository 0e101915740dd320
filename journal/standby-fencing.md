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

## A fence without a procedure

`modifyNamespace` needs the namespace's exclusive lock, and every region procedure holds it shared. In
the campaign of seed 31 one assignment never finished, and the tenant's next epoch waited for it.

| option | result |
| --- | --- |
| Store the fence in `hbase:tallow_standby` | It would outlive a dropped namespace, and 0.1.0 plugins and servers would not see it. |
| Bypass the unfinished procedure | Can assign a region twice. |
| A master RPC that writes the descriptor's row and the master's cache itself | Chosen. The stored form is unchanged. It runs the same coprocessor hooks, so permissions are too. |

The lock also ordered the fence after earlier namespace procedures. The RPC now counts those as DDL in
flight, writes with a compare-and-set, and reads the fence again once no DDL is left.
