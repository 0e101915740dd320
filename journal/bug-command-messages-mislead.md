# Messages of the commands that change a primary misled

- **Found by:** the [random commands](random-commands.md), and an independent tester (a model).
- **Symptom:** With a full repository, a command printed the NameNode's stack trace. An offline promotion that a running server fenced at once failed without saying that the source had been writable. An erasure without the source's master printed only HBase's exception. A failback after an empty repository reported an offline promotion. The timeline listed the times of an offline promotion, which a restore refuses.
- **Cause:** A remote exception's message has its stack trace. Any record of the source that the catalog could not verify counted as an offline term, also a server's record of an earlier id.
- **Fix:** The API sends the first line and the root cause. Only a record in revision 0 and phase `ACTIVE`, which no server writes, is an offline term. The timeline omits offline periods.
- **Test:** `SiteRecordRecoveryTest.sourcesRecordOfAnEarlierIdIsNoOfflinePromotion`; the random commands check for stack traces and restore the timeline's times.
