# A tenant's token read a switchover's exception

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** The remote report had the error of a timed-out switchover, with the NameNode's address.
- **Cause.** The scope hid only the errors of the standby and the drill.
- **Fix.** It hides those of a switchover and a failback too.
- **Test.** `PromotedScopeTest.errorsOfASwitchoverAndAFailbackAreHidden`.
