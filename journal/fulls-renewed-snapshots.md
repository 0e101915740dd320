# A first full that outlives its snapshot, and seeds

## Problem

Weekly major compactions rewrite 60 GB of a 10 TB table an hour, so its snapshot passes `full.pinned-cap` in 34 hours (computed).
The replacement snapshot was read from its first row, and the sent rows' changes crossed the link a second time.

## Renewal

| option | verdict |
| --- | --- |
| Rewrite the snapshot's manifest without the sent regions | Writes into HBase's directory, and does nothing for unsent rows during an outage. |
| One window from the first `logFrom` to the last cut | Wrong: bulk loads and purges between the snapshots would be applied to rows that already reflect them. |
| A window for each key range | Chosen. Log cells and purges are filtered by the window of their row. |

Other operations affect a whole table, so one between the snapshots still discards the sent rows, which then serve as candidates.

An HBase snapshot always covers a whole table. Files of sent rows are therefore released by renewing the snapshot, when they take 5% of the cap.

## Seeds

A seed could be adopted as a full with its own window. The export would then need a kept log and one set of snapshots for days,
and any gap would make it useless. As a candidate it needs no consistency at all: it may be partial, damaged or from several
snapshots. The cost is that changes since the export cross twice, in the log and as differences.

Imported runs are not shared. That takes their space twice until the baseline is stored, and keeps them out of the catalog and the collector.

On a dev cluster, a table of 12.2 MB with 1,000 rows of 200 B overwritten after the export cost 214 kB on the link.

The source has no master key, and a passphrase would be one more secret to carry. The server therefore issues a key for each tenant.

## Progress

A baseline showed 95% with 43% unsent. Progress subtracted raw cell bytes from the size of the store files, which compression
or a block encoding makes smaller. Ranges now have a raw size, from each file's cell count and average lengths. The
underestimate also put that baseline ahead of a smaller one. The rate was the average since the snapshots, and is now that of the last minute.
