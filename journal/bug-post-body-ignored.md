# A POST ignored its body

- **Found by:** an independent tester (a model).
- **Symptom:** `{"dry_run":true}` as the body erased a tenant, and `{"tenant":"acme"}` released every hold.
- **Cause:** Only handlers that parsed a body validated it.
- **Fix:** A route declares that it has a body. Any other route refuses all but none and `{}`. Repeated query parameters, repeated fields and text after the object are refused too.
- **Cost:** A client that sent an ignored body now gets status 400.
- **Test:** `ApiServerTest.bodyThatTheRouteWouldIgnoreIsRefused`.
- **The tester's script:** passes.
