# A frozen copy whose tenant the repository lacked was not reported

- **Found by:** a developer (a model), by reading the code, while fixing [the same for a writable copy](bug-older-repository-forgets-adopted-tenant.md).
- **Symptom:** During a failback, the repository was replaced by one without the tenant. Until a source shipped that namespace, the status omitted the tenant, and both sites stayed read-only.
- **Cause:** `LostBranches` listed only writable copies. The failback may have ended, and a branch with a new id would then fence a live source.
- **Fix:** A frozen copy gets its branch back under the id that the freeze stored in the namespace. A source that has finished that failback recognizes the id and is not fenced. Otherwise the status reports the read-only copy, and `tallow standby promote` makes it writable.
- **Cost:** The branch's sync point is the time of the promotion, because the earlier one is lost.
- **Also fixed:** When the repository was emptied under a running server, the frozen copy was reported as a rollback of the remote HBase. The origin's epoch now counts as the promotion's only while the origin is promoted.
- **Test:** `LostBranchesTest.frozenCopyWithoutATenantGetsItsBranchBackAndCanBePromoted`, `ThrottledCopyIT.frozenCopyIsListedForItsRecovery`.
- **On a running cluster:** After the repository was emptied in the phase `frozen`, the tenant was listed, promoted and failed back with all its rows.
