# An erasure left the tenant's key

- **Found by:** an independent tester (a model).
- **Symptom:** After one S3 listing without a body, the request succeeded and both copies of the key remained.
- **Cause:** `S3ObjectStore.delete` took that response for an empty directory.
- **Fix:** Listings and deletes share one check. The request then fails with the tenant's objects in place, so maintenance repeats the erasure. A key that 0.3.0 left must be deleted by hand.
- **Cost:** None.
- **Test:** `S3FaultTest.deleteFailsIfItsListingHasNoBody`.
- **The tester's script:** passes.
