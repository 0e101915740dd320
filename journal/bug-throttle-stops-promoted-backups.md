# A used-up read throttle stopped a promoted tenant's backups

- **Found by:** an independent tester (a model), on release 0.3.0.
- **Symptom:** With a daily throttle used up, the full stayed queued for 18 minutes while writes went on (2 of 2 runs). A failback stalled once.
- **Cause:** Cuts, fence reloads and the flush probe of a read-only source table were Gets, which HBase charges to the tenant.
- **Fix:** A region service, `tallow.TallowRegion`, runs the same Gets inside the RegionServer, where no quota applies. A region without the service, or one that denies its execution, still gets the Get.
- **Cost:** One RPC per region instead of one per server, 32 at a time. The plugin must be upgraded.
- **Test:** `ThrottledCopyIT`. Both of its cases failed with `RpcThrottlingException` with the fix disabled.
