# Exact fulls of a promoted copy

## Problem

A promoted copy has no log. Its snapshots are taken table by table and region by region, so a full held
writes from after its cut, and each region from another moment.

## Options

| option | verdict |
| --- | --- |
| Capture the remote WALs | Exact at any time, but needs a spool and agents at the remote site. |
| Hold writes until the snapshots end | A snapshot takes from a second to minutes, and waiting writes occupy the handlers of all tenants. |
| Hold writes only while every region's sequence id is read | A short stall, but a server that dies in it leaves tenants waiting for a lease. |
| Each region pins its read point at a scheduled time | Chosen. |

The barrier was the first plan. It is not needed: a cut is defined by the RegionServers' clocks anyway,
so regions need not coordinate. The first write after the scheduled time opens a scanner before it
gets its sequence id. The snapshot is then read up to that scanner's read point.

## What HBase's source showed

- A sequence id alone is not enough. The snapshot's own flush drops a version that a later write has
  replaced. An open scanner prevents that, and also keeps compactions from zeroing later ids.
- `NewVersionBehaviorTracker` ignores open scanners. Lifting the version limit was the first fix, and
  the test still lost a cell: a later put with the same timestamp masks it under every scan option. While
  pinned, such a family is flushed from the scanner's unfiltered heap, and is not compacted.
- A MOB value is looked up by key, which finds a later put with the same timestamp. Using the read point
  in Tallow's lookup was not enough, since HBase's MOB compaction makes the same mistake and stores the
  result. MOB families are not compacted while pinned either. A store that nears its blocking file count
  gives up the cut instead.
- Opening the scanner under a monitor could deadlock with a writer that holds the region's fair lock,
  so racing threads each open one and a compare-and-set keeps the first.
- A reopened region has lost its scanner. The server asks again after the snapshot, and discards the
  cut if a pin is gone. A tenant whose DDL never pauses for the length of its snapshots gets no full.

Fulls of release 0.1.0 are told apart by the manifest's name, so no format changed.

## Cells that expire just after the cut

The [final audit](audit-final.md) found a full without a cell whose TTL ended 392 ms after the cut. HBase applies
TTLs with the clock of each flush or compaction, whatever scanners are open. That cell was 2.3 s old at the cut,
so the snapshot's own flush most likely dropped it. A flush also drops an expired tombstone, and the full then
had its deleted put from an older file.

A first test, with a cell expiring every 20 ms, passed without a fix, and the flush was wrongly ruled out. Probably
the full that every promotion starts had flushed those cells earlier. `ExpiringCutCase` chooses the cut itself, and
lets its cells expire 1 ms later.

| what discards the cell | options | chosen |
| --- | --- | --- |
| flush, compaction | An unfiltered flush and deferred compactions miss a compaction that is already queued, and a busy store must give up the cut. | The scanner gets a longer family TTL, and the cut as its time for cell TTLs. The second needs a private field. |
| removal of an expired file, which precedes every hook | Discarding the cut when it happens would leave a table with many regions no full. | The store's own switch is off until the cut is released. |
| the master's cleaner of expired MOB files | | Nothing: the read fails, and the server takes a new cut. |

The switch leaves a race. A removal that has read it, and then stalls from before the cut is scheduled until after it,
reads the clock too late. `CutPinTest` produces that stall with the store's lock, and the cut was accepted without the file.

| option | verdict |
| --- | --- |
| Wait for running removals while scheduling | No lock covers the read of the switch. Only thread dumps would show them. |
| Discard the cut if any file that expired since is gone | Ordinary compactions remove such files too, so a large table with a short TTL would get no full. |
| Record each file, and each compaction's output | Chosen. A file that expired after the cut, and is gone without a live output, loses the cut, and the server takes another. |

An ordinary full has no such fault, because its cut follows its snapshots. Its comparison had one: see
[fulls-expired-tombstones.md](fulls-expired-tombstones.md).

The first version took a compaction's output for a removed file between its hook and its commit, and discarded valid cuts.
