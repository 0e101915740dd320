# A switchover waited without limit for a lost site

- **Found by:** the project's own records, and the [random commands](random-commands.md).
- **Symptom:** If a site is lost between the confirmation of a term and its last request, neither site is writable. The command then waited for ever. So it did with a full repository, or when it joined a pending promotion.
- **Cause:** The command relied on the servers to end the request.
- **Fix:** It fails 20 s after its timeout, names what the request waits for, and advises the promotion of the other site, which loses nothing. An activation without a failure gets twice the timeout.
- **No automatic fix for a lost target:** The servers cannot tell a target that never got its record from one that got it and then lost the link. Its clients may be writing, so reopening the old primary can give two. Only a lease would decide that, and [every outage of the servers would then stop the clients](either-site-activation.md).
- **Tried for a lost old primary:** Activating the target without it, since it is already fenced. `PrimarySimulationTest` passed with that change, but a scripted history did not: the repository returns to the drain, and the remote HBase stops answering the servers. The drain's timeout then reopens the old primary, and both are writable. Without the change, the same history has one primary.
- **Test:** `SwitchoverTimeoutTest`, and `LastRequestTest`, whose case without an operator is expected to fail.
