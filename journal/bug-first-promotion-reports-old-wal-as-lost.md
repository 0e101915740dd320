# A site's first promotion reported log from before its capture as lost

- **Found by:** the fault campaign (seed 702), and a run under overload on separate hosts.
- **Symptom:** Seconds after the first promotion, the copy got `capture_loss` for the WAL of a RegionServer that had died eight minutes earlier. Under overload, promoted copies also got `rebaseline` for bulk loads that no client had made. An independent tester (a model) saw an unreadable old WAL stall the copy's baseline.
- **Cause:** The remote capture begins with the first promotion, and reads every record that the plugin has written until then. A loss lasts until the pass that finds it, however old the missing file is.

| case | evidence now | result |
| --- | --- | --- |
| The cleaner released all of a dead server's WALs. The first link stays, so the final sample named its file. | The file is older than the marker `attached`; it has its first link, no hold marker and no loss record; the server's records are complete, and the spool was not reset. Only a release before capture leaves that state. | no loss |
| An old WAL is unreadable, or fails the check for a power loss. | Its successor was linked, or it was archived, over 30 s before `attached`, and the spool was not reset. | skipped, as if the cleaner had deleted it |
| An applier's bulk-loaded file is gone. | The plugin has neither a hold nor a loss record of it. | still an invalidation, but at the load's commit time, which precedes the promoted copy's log |

I rejected hiding every loss that precedes a branch's first baseline. A power loss in that period takes the promoted copy's own writes, and must be reported.
A successor's name has its creation time, but a roll can take a minute while the old file gets entries, so the link's time is used.

- **Cost:** A few NameNode calls for each closed WAL that is read from its start. The first capture reads less.
- **Test:** `LogBeforeCaptureTest`.
