# Promoting the source during a rejoin dropped the promoted writes, and printed a bound of seconds

- **Found by** two independent testers (models), one of them with `--keep-copy`.
- **Symptom.** `promote --to source`, before the rejoin's baseline had ended, gave the source its state from before the first promotion, and said that it held every write up to the rejoin.
- **Cause.** The fenced source's id logs idle ranges throughout a promotion, and the rejoin continues under that id. Until the new baseline, its newest cut is recent, but lies in the divergence. Restores by name knew that; the applier and the sync point did not.
- **Fix.** `CopyEligibility.checkHistory` refuses the request, and names the restore that returns the later writes. The applier loads such a cut only for `--keep-copy`, and a sync point in a divergence is the divergence's start.
- **Also.** Another independent tester (a model) found that the first fix knew only divergences. A tenant that had switched over has none, so the same command fenced its healthy primary and promoted the cut from before the forced term, with a true bound that came too late. A cut before a forced term's boundary is now refused too.
- **Not built.** Loading the source from the promoted copy's own backups. An applier follows one id's chain, so that needs a load across ids.
- **Cost.** If the remote HBase is lost during a rejoin's baseline, the operator promotes with `--keep-copy`, and restores the later writes separately.
- **Tests.** `CopyEligibilityTest`: `sourceIsNotPromotedBeforeTheBaselineOfItsRejoin`, `applierLoadsNoCutOfTheDeposedSource` and `keptSourceHoldsTheWritesUpToTheFirstPromotion`.
