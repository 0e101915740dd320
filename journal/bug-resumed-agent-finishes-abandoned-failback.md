# A resumed agent finished an abandoned failback on the live source

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** An agent that was paused in phase `staged` resumed after a later failback. It created a dropped table again, and reset the namespace's properties.
- **Cause:** The plugin checked only its drops. Its clones, properties, quotas and grants used an ordinary connection.
- **Fix:** Every call of the replacement carries the branch and the time of its phase. The master refuses it once that branch has failed back, or a later attempt has reached `sending`.
- **Cost:** One more connection for each failback.
- **Test:** `SourceReplacerIT.supersededAttemptChangesNoTableOrProperty`.
- **The tester's script:** passed, in one run.
