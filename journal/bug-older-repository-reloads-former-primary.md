# An older repository reloaded a former primary that no applier had written yet

- **Found by:** the [random commands](random-commands.md), in the simulation.
- **Symptom:** A tenant had switched to the remote site and back after the repository's copy. With the source lost and servers on that copy, the remote site was reloaded from the older backups. The writes that it had taken as primary were gone.
- **Cause:** A copy is recognized as newer by its marks. A former primary has none until its first step, so its conflict had the time zero, and any cut could replace it.
- **Fix:** Its activation has raised its fence's epoch above the catalog's. Such a site is fenced, as a standby at the source already was.
- **Cost:** Its promotion needs `--keep-copy`.
- **Remains:** If the copy was taken during a rejoin's load of the remote site, the greater epoch proves nothing.
- **Test:** `LostPromotionTest.siteThatHasBeenPrimarySinceTheOlderRepositoryIsNotReloaded`.
