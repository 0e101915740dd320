# A cut during an offline promotion lacked the source's writes

- **Found by:** an independent tester (a model).
- **Symptom:** The operator kept the source after an offline promotion. A restore of a time in that period completed, without the rows that the source had acknowledged.
- **Cause:** The returning servers logged the idle remote site for that period, and nothing recorded that the source had been writable.
- **Fix:** The commit that fences the source records the period and an event. Keeping the source extends it to the new term, and a rejoin removes it. As in a promoted copy's divergence, a restore by name is refused, and one by id has a warning.
- **Rejected:** turning that log into a gap. It may hold real writes of the remote site, the source could make a server delete it with a false time, and a full that completed in the period would keep the log before it.
- **Cost:** Format 6. A source that claims an offline term can make restores by name fail for that period, until its rejoin.
- **Test:** `ForcedPromotionTest.cutsDuringAnOfflinePromotionAreRefusedUnlessTheSourceRejoins`.
