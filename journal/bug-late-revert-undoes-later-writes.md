# A revert request that a pause delayed undid later writes

- **Found by:** an independent tester (a model).
- **Symptom:** A request without `to` timed out at a paused server. When that server resumed, it deleted 100 rows that were written after the request.
- **Cause:** The default of `to` was the time at which the server processed the request.
- **Fix:** It is the time at which the server read the request. A request to start or resume a revert that a pause has delayed is refused, as for a promotion.
- **Cost:** Such a request gets status 503, and must be repeated.
- **Test:** `RevertRoutesTest`.
- **The tester's script:** passes.
