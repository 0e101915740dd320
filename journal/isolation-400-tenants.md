# One tenant above the link's rate, among 400

## Question

`CatchUpIT` shows that an overloading tenant delays only itself, but with few tenants. Does that hold with
400, each committing an incremental every 30 s?

## Run

One manual run on a dev cluster with three RegionServers, two agents, two servers, a 16 Mbps link, a 60 s
target and the default capture and seal intervals. The test suite ran on the same machine meanwhile.

```sh
tallow dev load --dir D --tenants 400 --rate 1MB/s --table-size 150MB --duration 330s &
tallow backup start tenant000 --full --resend
tallow dev load --dir D --tenants 1 --rate 4MB/s --shapes blob --duration 130s   # twice the link
```

| | result |
| --- | --- |
| from the first tenant's creation until all 400 had a baseline | under 2 min |
| worst age of the other tenants, 8 samples over 2 min | 11 to 21 s |
| the overloading tenant | `catching_up`, 87 s old, 325 MB retained; the only one with `target_missed` |
| its full | still at 0 B |

No restore was checked in this run. At its guaranteed 2% of the link, the full needs about four minutes
for its first chunk, so the run does not show that it advances. `target_missed` and `target_met` alternate
while an age hovers at the target; they have no hysteresis.

## The cluster test

`ManyTenantsIT` repeats this with a 4 Mbps link, and checks all 400 standbys and three restores. Its first
run explained the 0 B. The guess above was half wrong: chunks were arriving (2.2 MB in four minutes), but
progress counted only whole ranges, and every worker was still in its first one. A range can be 1 GiB, so
the `scaled` profile would have shown no progress and no ETA for hours. Stored chunks now count.

The same run showed the overloading tenant as "not being shipped" while it used 98% of the link, because a
32 MiB part takes over a minute at that rate. The cause now says that it writes more than the link carries.

Hysteresis for `target_missed` was rejected. Each event is true, and any margin would keep a tenant whose age
settles just inside its target reported as missing it.
