# A standby was backed up as the primary while a recovery waited

- **Found by** an independent tester (a model), for an empty repository and a silent remote HBase. A developer (a model) found that the same holds for ever if the remote HBase goes back with the repository.
- **Symptom.** The repository had lost a switchover. The source's standby got a baseline, or extended the older chain with idle ranges, so restores lacked the primary's writes.
- **Cause.** Only the remote site was asked for lost records, the standby's log was revoked only once a primary was chosen, and an agent took any full that a server requested.
- **Fix.** An agent takes no full of a namespace whose own record names the other site, and reports a stall. Once the catalog has a record, servers revoke the log from the lost term's boundary as soon as either site shows that term. The source's record reveals a lost first record only [under conditions](bug-returning-source-undoes-promotion.md).
- **Rejected.** Accepting no log until the remote site has answered stops the tenants that never switched. Starting the remote site's term on the source's word could activate a rebuilt, empty HBase.
- **Cost.** One NameNode listing per full. If the remote site is lost with the repository, the standby has no backup until it is promoted.
- **Remains.** An older chain can show the standby's idle times as restorable until a server has read either site's record, which it tries every 10 s.
- **Tests.** `SiteRecordRecoveryTest`, `FullQueueTest.standbyGetsNoBaselineUntilItIsPrimaryAndDelaysNoOtherTenant`.
