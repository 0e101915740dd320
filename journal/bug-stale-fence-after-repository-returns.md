# After a repository had been empty, a failback left both sites read-only

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** A promoted tenant's repository was emptied, and later its copy was put back. The failback succeeded and the tenant was `healthy`, but the source still refused writes.
- **Cause.** The empty repository recorded the promotion again under a later id, which got its own fence at the source. A failback removed only the fences of earlier ids.
- **Fix.** A failback that still finds its own fence also removes those of that name whose ids precede its phase `protected`. A reviewer (a model) showed that without this bound, a late step could unfence a new promotion.
- **Cost.** None.
- **Test.** `SourceFencesTest.failbackRemovesALaterRecordOfItsPromotionOnlyOnce` and `lateStepOfAFailbackKeepsTheFenceOfAPromotionThatFollowedIt`.
