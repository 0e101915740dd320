# A clock that was briefly ahead hid later alerts and stopped the report's history

- **Found by** a developer (a model), by reading. The tests reproduce it with a set clock; there is no tester's script.
- **Symptom.** After a step of 12 h, no loss of the same type and tenant reached the webhook for 12 h. `report` showed a miss that had not happened, and lacked those hours.
- **Cause.** The notifier kept the greatest time of the delivered events, and the recorder waited for the end of its newest period.
- **Fix.** The notifier remembers an event from the future by itself, and lowers a stored bound that lies ahead. The recorder starts a new period and deletes those that start later, once the newest recovery point confirms its clock.
- **Cost.** After a step, the losses of the last hour may be delivered again.
- **Not covered.** A step beyond `monitoring.retention` deletes the older history.
- **Test.** `AlertNotifierTest.lossFromAClockThatWasAheadHidesNoLaterLoss` and `ComplianceReportTest.sampleFromAClockThatWasAheadInventsNoMissAndHidesNoLaterSample`. Both failed without the fix.
