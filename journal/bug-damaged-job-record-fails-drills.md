# One damaged job record failed every drill

- **Found by:** an independent tester (a model).
- **Symptom:** `drill` and `restores` failed for all tenants.
- **Cause:** The listing of jobs threw at the first corrupt record.
- **Fix:** It omits that job, and logs a warning. The adoption of new namespaces still stops at such a record.
- **Cost:** None.
- **Test:** `JobDirectoryTest`.
- **The tester's script:** passes.
