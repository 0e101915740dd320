# Frames at the source: interval, watermarks and outages

Part of the [live log](live-log-plan.md). [The manual](../docs/internals/link.md#frames) has the rules. Everything is built but the [spool's group log](#outages-l7).

## Problem

The age is the seal interval plus the pipeline. Short frames cost link bytes, of which 2% more are allowed. In an outage, every segment costs the spool its own files:
2,649 calls a second for 2,000 tenants.

## The interval

| pass interval | worst age (computed) | link bytes on the mix | |
| --- | --- | --- | --- |
| 0.5 s | 1.4 s | +2.0% | No margin for the frames' headers, and half again as many calls. |
| **0.75 s** | 1.75 s | +1.5%, interpolated | Chosen. |
| 1 s | 2.1 s | +1.2% | Misses the age. |

The [budget of calls](live-log-budgets.md) needs 1.5 s with more than 250 RegionServers or 1,000 tenants. The default of `capture.interval` doubles there.

- **Each stage starts when the previous one ends.** A shard's commit wakes the tenants whose resolved time it advances, a seal wakes the shipper, and a receipt wakes its tenant's sequencer.
- **A tenant has one frame in flight.** The next covers everything [sealed since](live-log-stages.md). A slow link or store thus lengthens frames by itself, and frames cannot overtake each other.
  Pipelining would need a reorder buffer per tenant, and gains nothing while a round trip and a commit are shorter than a pass. After a stall they are not, so [a second frame now follows](live-log-peaks.md).
- **One request carries many frames,** in order of rank. It has the rank of its first tenant, and each tenant is charged its share. A rank of the request's own would
  have had the usage of all small tenants together, which leaves the first tier at a quarter of the link.
- **A region's opening** needs two more passes of every shard, or 1.5 s. The tenant's sequencer asks all shards to start them at once. It asks after it has noted the shards' passes; passes that a shard began on seeing the opening itself could precede that note, and would not count.

## What differs from the design

| design | built | why |
| --- | --- | --- |
| Idle ranges are frames in the same request. | They keep their own request, per server. | It takes about 10 bytes a tenant, against 27, and servers need it for older agents anyway. |
| A frame starts at the server's end, which a new owner asks for. | It starts at the source's sealed time, and the server trims it. | Readers skip cells at or before a segment's start anyway. One rule then covers idle ranges, retries, and a new owner with an old watermark. A `StartMaster` in the trimmed part is still refused. |
| A tenant with a queue ships segments. | A queue that the link carries in a second is one frame. | A shipment folds the tenant's frames first. Six seconds without a link or a server would have folded every tenant at once. |
| Segments are no longer shipped from memory. | They are. | A frame is a segment in memory, so a refused or oversized one needs no code of its own. |
| Ranges with DDL might be segments ([audit](audit-group-log.md#the-design)). | Frames hold operations, and the tail's state lists them. | Flushes, compactions and splits log operations all the time. |
| Each tenant's overhead is measured against an occasional 12 s segment. | It is taken as 1 kB a frame, and may use 1.5% of `link.bandwidth`. | The occasional segment would miss the age. On the mix, +2.0% at 0.5 s and +1.2% at 1 s are 0.9 and 1.1 kB for each of 400 tenants' frames. |

The last rule bounds the overhead by the link's capacity, not by the bytes sent, so a link that is half idle may carry 3% more. It underestimates large frames of JSON, which lose more than 1 kB.
A zstd stream across frames would save half of the overhead, but one lost frame would take the rest of its tail.

## What the first clusters showed

`tallow bench live reference --rate 15MB/s`, with 400 tenants, on 32 cores that other work kept at a load average of 50 to 150. Each figure is one run, and only locates a cause.

| observation | cause | change |
| --- | --- | --- |
| The median age was 1.6 s, and the worst tenant's was 3.9 s in half of the samples. Tenants fell behind, and all recovered together every 4.5 s. | After a frame, the idle range was compared with the stored watermark, which is now written every 4 s. A tenant that writes now and then waited for that. | It is compared with the state in memory. The worst tenant's median fell to 2.2 s, at twice the load average. |
| File times showed shards committing 50 to 550 ms after their sample, and group commits 440 ms apart, at no fixed phase. | A frame that had missed its commit waited 350 ms for tenants that had nothing left to send. The late frames are those of the worst tenants. | A commit waits only for tenants that have not sent the oldest waiting pass. Up to 350 ms (computed). |
| The same run had 19 moves, splits and merges in a minute. | Each delays its tenant by two passes. | The passes at once, above. About 1.2 s for that tenant (computed). |
| Every job of a tenant with frames failed. | `Segment.equals` iterated over an unfolded segment's parts. | It compares the kind first. |

## Watermarks

An agent stores its watermarks every third of `log.seal-interval`, and after each pass while a shard is an eighth full. They only free captured log, and a late one costs a repeated seal at most.
Putting them in the pass commit would make every shard's commit depend on every agent.

## Outages (L7)

A frame that is not confirmed after 5 s goes to the tenant's queue, and later ranges are sealed every `log.seal-interval`, as before. So the cap, eviction and net changes first see what they always saw.
**The calls of an outage are therefore unchanged,** and miss the target of 900 a second for 4,000 tenants.

The design for that is a **group log in the spool**, without encryption, and with the tenant's queue as its `TailCatalog`. Its receipt advances the sealed watermark, and its folds are the queue's segments.
When the link returns, each tenant is detached, in the order of the link's priorities. Packs reserve from the batches' tenth of the cap before they are written, and stay reserved until they are deleted.
Half of that share starts folds early. A fold reserves the tenant's quota like any segment, and an eviction first closes the tail and discards it.

| option | result |
| --- | --- |
| Segments every 12 s | Built. 5,700 calls a second for 4,000 tenants (computed). |
| The spool's group log | About 360 (computed). Not built: it adds a second commit point to every change of a queue, and a new share to the cap. |
| Leave the log in batches until it is worth a segment | The shards' states would list tens of millions of slices, and batches are larger than frames. |
| Leave it in the WALs | They get 15% of the cap, are not compressed, and one paused tenant holds all of them. |
