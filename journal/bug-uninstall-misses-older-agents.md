# `uninstall` missed a running agent of an earlier release

- **Found by:** an independent tester (a model).
- **Symptom:** `uninstall --dry-run` listed no running agent although one of release 0.2.0 ran. The real command would have deleted its spool.
- **Cause:** It listed only the members of its own format version, as the division of work does.
- **Fix:** It lists the installation's processes of every version.
- **Cost:** None.
- **Test:** `ZooKeeperOwnershipTest.processOfAnotherFormatVersionIsNoMember`.
- **The tester's script:** there is none.
