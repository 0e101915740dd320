# The loss of the newest commit ended a hold

- **Found by:** an independent tester (a model).
- **Symptom:** A trimmer's deletion removed the newest commit of a copy that had just replaced the repository. That commit was a hold, and held fulls expired.
- **Cause:** A commit log cannot detect the loss of its newest commit.
- **Fix:** [Two commits follow a hold](bug-lost-commit-discards-hold.md) before it is acknowledged. Every newest commit now also [has a copy](bug-lost-newest-commit-unnoticed.md).
- **Cost:** Three commits per hold.
- **Test:** `LostCommitTest.holdSurvivesTheLossOfTheNewestCommit`.
- **The tester's script:** passes.
