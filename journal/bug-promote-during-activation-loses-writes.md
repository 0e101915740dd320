# A promotion during a switchover's activation lost writes

- **Found by:** an independent tester (a model).
- **Symptom:** The operator promoted the source while the remote site was `activating`. It was forced after 0.1 s, lacked every write of the remote site, and printed no bound.
- **Cause:** A switchover cannot start in that phase, and the promotion took this temporary refusal as final. One slow reply could force it too, because the log stands still during an activation.
- **Fix:** It waits for the activation, and then switches back. For the remote site it waits as long as that answers, and its 30 s begin afterwards. The source gets 30 s, because it could prolong its activation for ever. A site counts as lost after 8 s of failed reads. A promotion that is forced here has the boundary as its sync point.
- **Cost:** With an activation that is stuck at a remote site that answers, the operator needs `--keep-copy`; the command says so.
- **Test:** `ForcedPromotionTest.promotionWaitsForTheActivationOfARemoteSiteThatAnswers`.
