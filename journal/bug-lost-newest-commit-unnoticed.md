# The loss of a catalog's newest commit went unnoticed

- **Found by:** a developer (a model), from the known issues.
- **Symptom:** After one file was deleted, a complete incremental was no longer listed, without an event. Any other last change, such as a withdrawal or a token's revocation, would have been undone too.
- **Cause:** No successor refers to the newest commit, so the rest is a valid log.
- **Fix:** Before a commit to a catalog or a token log is acknowledged, it is also stored as `VERSION.copy`. A reader that lists a copy after the head recreates the commit if its parent is the head. An older copy of the repository lacks both files, and is followed as before. A commit stays without a copy if that write fails, which is logged.
- **Cost:** One more write and one more deletion for each such commit.
- **Test:** `LostCommitTest.completeBackupSurvivesTheLossOfTheNewestCommit` and `copyOfACommitWithAnotherParentIsIgnored`; `EmptiedRepositoryTest`.
- **The tester's script:** there is none.
