# A frozen copy whose tenant the repository lacks is not reported (open)

- **Found by:** a developer (a model), by reading the code, while fixing [the same for a writable copy](bug-older-repository-forgets-adopted-tenant.md).
- **Symptom:** During a failback, the repository is replaced by one without the tenant id in the copy's fence. Until a source ships that namespace, the status omits the tenant, and both sites stay read-only. The copy stays readable.
- **Cause:** `LostBranches` lists only writable copies.
- **Fix:** Not attempted. The failback may have ended, and a new branch would then fence a live source.
- **Test:** `ThrottledCopyIT.frozenCopyIsListedForItsRecovery`, which is expected to fail.
