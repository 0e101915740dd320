# Segments are contiguous by time, not by index

## Problem

The remote site must know that it holds a tenant's log without holes. Three things make a plain
segment counter awkward:

- the source merges waiting segments during an outage, and the first inputs of a merge may already
  be at the remote site with their acknowledgement lost;
- an idle tenant must advance without writing a file;
- an eviction replaces an unknown suffix of what the remote site has by a gap.

## Options

| option | merged segment that overlaps | idle tenant | verdict |
| --- | --- | --- | --- |
| index per segment, predecessor by index | needs index ranges and a rule for partial overlap | needs a second kind of record | two mechanisms |
| predecessor by hash | a merge changes the hash, so the chain forks | same | rejected |
| `(from, to]` in commit time, accepted when `from <= logEnd < to` | trimmed to `(logEnd, to]`; readers skip cells at or below `from` | an empty segment | chosen |

## Consequences

- The sequencer must be a deterministic function of the committed batches, or two owners could
  disagree about which side of a boundary a cell is on.
- Idle ranges are facts that never become false, so they need no conditional commit. Each server
  writes all that it knows as one object and deletes the objects it absorbed.
- A first draft applied a gap from the committed end of the log. That took back cuts which an idle
  range had already made restorable. The idle range is now copied into the log before a gap, an
  incremental or a pin.
- Everything that holds cells is one format, a sorted run. Backlog merging at the source and log
  compaction at the remote site are the same class.
