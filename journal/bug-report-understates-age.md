# `report` understated the worst age after a target was lowered

- **Found by:** an independent tester (a model).
- **Symptom:** An age of 30 min under a target of an hour was reported as 5 min once the target was 5 min.
- **Cause:** Without a miss, the age was bounded by the period's last target.
- **Fix:** It is bounded by the period's greatest target.
- **Cost:** None.
- **Test:** `ComplianceReportTest.loweredTargetDoesNotReduceAnEarlierAge`.
- **The tester's script:** there is none.
