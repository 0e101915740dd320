# A resumed restore wrote into another tenant's namespace

- **Found by:** an independent tester (a model).
- **Symptom:** A job was cancelled, another tenant took its target namespace, and `restores resume` completed it without `--allow-other-tenant`.
- **Cause:** Only the route for new requests made the check, and the request did not record the option.
- **Fix:** The request records `allowOtherTenant`, and `Restores.resume` makes the check before it continues or repeats a job. A job that is already running is not checked again.
- **Cost:** A job that an earlier release started with the option must be submitted again instead of resumed.
- **Test:** `PublishingIT.resumeRefusesANamespaceThatAnotherTenantHasTaken`.
- **The tester's script:** passes.
