# A failback dropped source changes that no backup had

- **Found by:** a developer (a model), by reading the code.
- **Symptom:** A write that the kill switch admitted, or a table that was created or cloned, after the last check of phase `sending` was dropped. The command still said that the source's writes stay restorable. For a rebuilt source it also named the wrong tenant id.
- **Cause:** The check that the source is restorable was made once, and the fence covered neither DDL nor the kill switch.
- **Fix:** The plugin writes a marker before the kill switch admits a change of a fenced namespace. In `sending`, the marker makes the agent repeat its check. Later it makes the master refuse the failback's drops, and the status says how to go on. From that check on, the master also refuses creations, clones, snapshot restores and schema changes. The command and the event `failback_complete` name the id that has the undone changes.
- **Cost:** With the kill switch set, each RegionServer makes one NameNode call every 2 s for each fenced namespace that is written. A failback that is abandoned after `sending` leaves that DDL refused until the next one completes.
- **Not covered:** Both sites accept writes until an agent reaches a server, because a promotion needs no source. Those writes are backed up before the failback drops them.
- **Test:** `SourceReplacerIT.changesAfterTheLastBackupAreRefusedOrKept`, which failed without the fix.
