# Reverting recorded damage

## Problem

An [audit](audit-storage-assumptions.md) found that damage was final. One missing object, even if it was only
being copied, turned its segment into a gap or ended its full, and collection then deleted the intact objects too.

## Options

| option | verdict |
| --- | --- |
| Record nothing, and let restores fail | Status would report times that cannot be restored, and no full would start. |
| Pin the condemned objects | No format change, but a commit would refer to a condemned name, which a paused collector may still delete. |
| Stop the tenant's collection for some days | Needs a setting, and keeps unrelated data. |
| Keep the segment and the failed backups' ids in the catalog | Chosen. It keeps what the retention would have kept without the damage. |

Every reader still sees an ordinary gap and failed backups. Only retention and `verify` know the quarantine.
Release 0.1.0 rejects both the new field and a move from `FAILED`, so damage in a catalog of version 1 stays final.

A run is accepted by the size and checksum in the catalog or manifest. The catalog has no checksum of a
manifest, so its cut is compared; otherwise another full's manifest would pass.

## Left

The baseline that the damage started runs on after a repair. A full that was running when it was damaged stays failed.
