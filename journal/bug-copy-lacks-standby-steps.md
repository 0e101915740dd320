# After a start on a copy that preceded a promotion, copied cuts were refused

- **Found by** an independent tester (a model).
- **Symptom.** A tenant was promoted after the second copy's last run, and servers started on that copy. The promotion got a sync point from up to `repository.fold-interval` earlier. A restore by name refused the later cuts, and `failback` reported a false loss.
- **Cause.** `CatalogCopy` took a tail's frames without its standby step.
- **Fix.** It reads the step before the frames, and includes it if they reach its end.
- **Remains.** A promotion deletes the standby's marks, so the copy's sync point is all that is known. Cuts within the standby's lag at the time of the run need the earlier tenant id.
- **Test.** `CopiedSyncPointTest`.
