# A rejected alert blocked all later ones

- **Found by:** a developer (a model), by reading.
- **Symptom:** While the receiver rejected `corruption`, it got neither `drill_failed` nor `source_silent`.
- **Cause:** `AlertNotifier` ended each pass at the first failed delivery.
- **Fix:** A failed delivery delays only the later alerts of its own name.
- **Cost:** A receiver that is down gets one attempt for each name in a pass.
- **Test:** `AlertNotifierTest.rejectedAlertDelaysNoOther`.
- **The tester's script:** there is none.
