# One lost commit file discarded the hold after it

- **Found by:** an independent tester (a model).
- **Symptom:** The commit before a hold was lost. After 30 s the hold was gone too, without an event, and held fulls expired.
- **Cause:** A single commit after a hole cannot be told from a late write after a rollback, so it is superseded.
- **Fix:** A hold is acknowledged only after two further commits, so a hole before or at it is reported as damage. Superseding a catalog's commit now adds the event `repository_loss`.
- **Cost:** Three commits per hold. Another kind of commit is still superseded in this case, but is reported.
- **Test:** `LostCommitTest.holdIsNotSupersededAfterTheLossOfAnEarlierCommit`, `supersededCommitIsReported`.
- **The tester's script:** passes.
