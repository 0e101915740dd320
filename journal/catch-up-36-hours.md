# The 36-hour outage in the `compressed` profile

[Scale](scale-0.3.0.md#a-36-hour-outage-60-times-faster) has the figures and the plot. Every fifth sample is in
[outage-0.2.0.csv](data/outage-0.2.0.csv) and [outage-0.3.0.csv](data/outage-0.3.0.csv).

| build | HDFS replicas | outcome |
| --- | --- | --- |
| 6d87944 | 1 | Reached the end of the catch-up. A remote machine was lost during it, so no later restore was possible. |
| 291d9162 | 1 | A DataNode's restart failed one status request, which ended the benchmark. It now retries. |
| 58b2cad1 with the fix for merges | 1 | 17 minutes of a 50 GB full at 29.4 MB/s, with a worst age of 28 s and lag of 39 s. Then a source machine was lost. |
| 00b83736 | 2 and 1 | A remote machine was lost during the preload. |
| 00b83736 | 2 | Reached the end of the catch-up, with a table of only 3 GB. |

The one-core RegionServers limited the writers, by different amounts in each run. The two results are therefore no fair timing of old against new.

## Release 0.2.0

At 0.01% loss it carried 7 to 13 MB/s, about its live log, so the loss was removed after five minutes. Both servers exhausted a 2 GiB heap
in a re-baseline during the set-up, and then got 7 GiB. It kept no standbys.

## The worst tenant was not faster. Open.

The largest tenant's net changes had arrived 17.5 minutes after the outage at the latest, and its recovery point then waited for their proof or their backfill. It advanced in steps, and was
in target after 1,256 s, against a bound of 875 s for the whole log. The link was half idle in the last minutes. The probable cause is the remote site:
most of its one-core machines had no idle time while the standbys caught up, and they also held the repository that the proof reads. This was not profiled.

`status` predicted that tenant's return after 690 s, and later after 890 s. The estimate lacks the proof's duration.
The largest standby had not advanced when the backups were current, and up to 56 standbys were reported as stalled.

## Faults that the runs found

- A full beside bursty log used 79% of the link; see [packet loss](link-packet-loss.md#bursts-of-log-beside-a-full).
- A full DataNode was reported as "Self-suppression not permitted", and a read of a replaced object failed. Both are fixed.
- `plan` printed `null` when one table could not be sampled. Fixed.
- Two agent restarts delayed the largest tenants by 106 s; see [agent restart](capture-agent-restart.md).
