# Repeating `promote` erased a switched tenant's loss bound

- **Found by:** an independent tester (a model).
- **Symptom:** The second command printed no sync point and no bound. A client that polled by repeating the request never saw `promoted`.
- **Cause:** The sync point was stored in the request, which the next one replaced, and which was still pending when its response was built.
- **Fix:** Each forced term stores its sync point and drain in `Fencing.DeposedPrimary`. The bound becomes final when the deposed site is drained, has its role, or rejoins. A request for the present primary waits up to 6 s for its check. Where a rollback makes the sync point unknown, a warning says so.
- **Cost:** Format 6.
- **Test:** `ForcedPromotionTest.boundBecomesFinalAndOutlastsLaterRequests`, `SwitchoverCase.checkUnsentLog`.
