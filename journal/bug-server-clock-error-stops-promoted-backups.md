# A server's clock error during a promotion outlasts its correction

- **Found by** an independent tester (a model), on a cluster whose server was an hour ahead for 20 s.
- **Symptom.** The promoted copy stayed `baselining`, with a gap that ended an hour in the future.
- **Cause.** By reading: the captured id's incarnation is an unverified clock reading, and `BranchLog.skipUncapturedLog` commits a gap up to it.
- **Fix.** `TenantIdentity` verifies the process's time against the NameNode's or the master's before it registers an id, at either site. Capture already stops for such a clock. A cap in `BranchLog` would not do, because the receiving server may have the same clock.
- **Tests.** `RejoinedIdentityTest.namespaceGetsNoIdFromAClock…`. It replaces an expected failure that gave `BranchLog` such an id, which no longer arises. On a cluster whose server was an hour ahead during the promotion, the copy was current 47 s after the server's restart.
