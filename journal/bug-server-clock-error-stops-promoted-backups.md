# A server's clock error during a promotion outlasts its correction

- **Found by** an independent tester (a model), on a cluster whose server was an hour ahead for 20 s.
- **Symptom.** The promoted copy stayed `baselining`, with a gap that ended an hour in the future.
- **Cause.** By reading: the captured id's incarnation is an unverified clock reading, and `BranchLog.skipUncapturedLog` commits a gap up to it.
- **Open.** No fix was tried. A cap in `BranchLog` would not do, because the receiving server may have the same clock. `TenantIdentity.registerTenant` could call `WalSource.verifyTime` before it creates an id.
- **Test.** `BranchClockErrorTest`, expected to fail.
