# After a start on a copy that preceded a promotion, copied cuts were refused

- **Found by** an independent tester (a model).
- **Symptom.** A tenant was promoted after the second copy's last run, and servers started on that copy. The promotion got a sync point from up to `repository.fold-interval` earlier. A restore by name refused the later cuts, and `failback` reported a false loss.
- **Cause.** `CatalogCopy` took a tail's frames without its standby step. And a lost promotion gets the watermark, which stays at the last step while a tenant is idle; the first fix missed that, and the case on a cluster still failed.
- **Fix.** It reads the step before the frames, and includes it if they reach its end. It then moves the watermark over the idle log. A server cannot do that later, because the fenced source goes on reporting idle times.
- **Second fix,** for an older repository that is put back by other means. A promotion first advances the copy's mark to its sync point. The mark outlasts the promotion, and the catalog that records it again moves its watermark over the idle log up to that mark.
- **Remains.** Cuts within the standby's lag at the time of the copy need the earlier tenant id.
- **Tests.** `CopiedSyncPointTest`, `LostPromotionTest`.
