# A cloned or restored MOB table loses its values (open)

- **Found by:** an independent tester (a model), after [the fix of the master's cleaner](bug-renamed-mob-table-loses-values.md).
- **Symptom:** Scans of a MOB table at the source fail with `FileNotFoundException` if it was cloned beside its original, which was dropped a cleaner's period later; if its snapshot was restored in place and deleted; or if it was renamed twice. In the first two cases the standby keeps the values, and the tenant stays `healthy`.
- **Cause:** Both are in HBase, which does not recognize a link to a MOB file. `RSMobFileCleanerChore` archives the link when its name ends in one of the server's regions. A snapshot skips it as an empty file. Nothing then protects the target.
- **Fix:** None has been tried. The RegionServer's cleaner needs a replacement like the master's, which also knows the files that are being written. The snapshot's fault has no hook; giving a clone copies instead of links would avoid both.
- **Test:** `MobFileCleanerTest.linkOfACloneIsValidForASnapshot` is expected to fail. The RegionServer's cleaner has none, because it needs a running server.
