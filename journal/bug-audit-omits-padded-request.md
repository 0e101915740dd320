# The audit log omitted a padded request's parameters

- **Found by:** an independent tester (a model).
- **Symptom:** A request with 2,100 leading spaces or `&` took effect, and its entry named no tenant.
- **Cause:** Entries were truncated to 2,048 characters.
- **Fix:** An executed request is stored whole. Denied ones are still truncated. A listing of over 32 Mi characters is refused, with the limit that fits.
- **Cost:** An entry can be as large as its request.
- **Test:** `ApiServerTest.auditLogHasTheParametersOfAPaddedRequest`.
- **The tester's script:** passes.
