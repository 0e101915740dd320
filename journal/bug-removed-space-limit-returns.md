# A space limit that was removed just after a change of primary returned

- **Found by:** a developer (a model), as a cost of [deferring the limits](bug-standby-tombstones-exceed-space-quota.md).
- **Symptom:** Minutes after an operator had removed the limit, a server applied it. The backups had it throughout.
- **Cause:** A deferred limit was only a namespace property, so the removal changed nothing that a server could see.
- **Fix:** The activation sets each deferred limit to `Long.MAX_VALUE`. The server and capture replace only the placeholders that remain. A master's hook was rejected: HBase passes it the resulting quotas, which do not show the removal of an absent limit.
- **Cost:** HBase lists a limit of 8 EiB meanwhile. A removal between the server's read and its write of the quotas is still undone.
- **Test:** `ThrottledCopyIT.deferredSpaceLimitThatAnOperatorRemovesDoesNotReturn`.
