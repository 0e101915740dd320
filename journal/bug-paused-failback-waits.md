# A failback of a paused tenant waited instead of being refused

- **Found by:** a review of release 0.3.0 (a model).
- **Symptom:** The failback stayed in `requested`, and went on to freeze the copy whenever the tenant was resumed. Its dry run reported no obstacle.
- **Cause:** Only the source knows a pause, and the request did not ask it.
- **Fix:** The request and its dry run read the source's report, and refuse a paused, removed or excluded tenant. If the source does not answer, the failback waits with the copy writable, as before.
- **Cost:** Up to 5 s per request while the source is unreachable.
- **Test:** `SourceModeCheckTest`. It covers only the new check, so it was not seen failing. On a cluster, the request and its dry run were refused, and the failback ended after `tenant resume`.
