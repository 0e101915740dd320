# A tenant that had failed back to a rebuilt source lost its id with the spool

- **Found by:** an independent tester (a model).
- **Symptom:** After the spool was emptied, the namespace got a new id, and its standby stalled.
- **Cause:** The lookup of the recorded id fell back to the site record, so the id counted as recorded and was never stored. That fallback ends with the switchover.
- **Fix:** Only a stored id counts as recorded.
- **Cost:** None. An id that release 0.5.0 left unrecorded is stored when the agent restarts.
- **Test:** `RejoinedIdentityTest.idFromTheSiteRecordIsRecordedOutsideTheSpool`.
