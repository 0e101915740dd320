# An older release must not take newer formats for damage

## Problem

The [second audit](audit-second-release.md) found it by reading. A reader reported an unknown format version
as corruption, and corruption becomes a permanent gap. The version gate sees only live processes, so a 0.1.0
server that was stopped, paused or rolled back could destroy the restorable windows of every tenant.
0.1.0's own guide offers that rollback.

## Options

| option | verdict |
| --- | --- |
| A separate error for a later version | Done, but it protects only against future releases: 0.1.0 cannot be changed. |
| Count stopped servers in the gate, from `key-holders/` | A retired server would block the new formats for good, and a rollback would still do damage. |
| A marker that makes 0.1.0 fail at its start | Misses a paused server. |
| A version in every object reference | Exact, but it changes the link's shipment format and costs bytes per part. |
| The version in the commit log's own documents | Chosen. |

Recording damage is a commit, and a commit needs the log's head. So it is enough that the log is
unreadable to every release that cannot read what the log refers to. Documents already had a version byte,
so this costs nothing. A process takes the highest version that it has read in that log, which carries it
through checkpoints.

Runs cross the link unchanged, which left two holes: a new agent with an old server, and a new server that
stores a new agent's runs while an old server keeps the gate closed. Both ends now send their version in a
gRPC header. The agent refuses an older server, and a server raises its version to its agents'.

## Result

`RollingUpgradeTrial` now ends with a rollback of both servers to 0.1.0, then of both agents, each with
`verify --deep` under load. The old servers refused the catalogs. After the second upgrade all 13 cuts of
the four tenants restored exactly, with no gap (one run).

## Left

An old daemon still takes part in the division of work, so its share stalls until it is stopped. The version
byte of an encrypted frame is outside any checksum and still counts as damage; a release that changes it must
raise the logs' version too.
