# A promotion replaced the standby by an older backup

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** After the repository lost two log objects, `standby promote` left rows 0-100 of a standby that had rows 0-400.
- **Cause.** A step that met the damage left its target committed. With such a pending step the applier always loaded the recovery point, however old. The same pending step made a held standby reload.
- **Fix.** A promotion keeps a copy that is newer than every restorable cut, unless an unrepaired mismatch makes it suspect. A hold ignores a pending step that only a baseline could end.
- **Cost.** The promoted copy may also hold a part of the abandoned step, as with `--keep-copy`.
- **Test.** `StandbyProtectionTest.promotionKeepsACopyThatIsNewerThanEveryCutDespiteAnAbandonedStep`, and `holdPreventsTheReloadAfterAnAbandonedStep` for the hold. It failed without the fix.
- **The tester's case** passed on a cluster, in one run.
