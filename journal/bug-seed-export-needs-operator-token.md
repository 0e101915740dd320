# `seed export` needed an operator's token at the source

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The export runs at the source, where an operator's token lets an intruder expire, restore and promote.
- **Cause:** Fetching the seed's key is a POST, which the source form of a token could not send.
- **Fix:** That route accepts the source form of an operator's token. The request is audited.
- **Cost:** Whoever has the agents' token and a seed disk can decrypt it.
- **Test:** `WaitingRequestsTest.sourceTokenFetchesASeedKeyAndChangesNothingElse`.
- **The tester's script:** there is none.
