# A restore published its tables and grants in a namespace that was taken while it ran

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The target namespace was absent at the submission, and another tenant created it during the load. The job completed: that tenant got the restored tables, and its namespace got the restored tenant's quotas and grants.
- **Cause:** Both the owner and the absence of the namespace were checked only at the submission.
- **Fix:** The job creates the namespace with the temporary property `tallow.restore.creator`, and applies the namespace's settings only if it finds its own id there. Before it publishes in any other namespace, it checks the owner again. At the source, it also refuses a namespace that appeared meanwhile, unless another job of the same tenant created it. A namespace that appears between that check and the job's own attempt to create it still gets the tables, without the namespace's grants.
- **Cost:** A job of release 0.3.0 with `--allow-other-tenant` that runs across the upgrade fails, because that release did not record the option.
- **Test:** `PublishingIT.publishingKeepsTheSettingsOfANamespaceThatAClientHasCreated` and `publishingRefusesANamespaceThatAnotherTenantHasTaken`; `RestoreFaultTest.restoreToTheSourceRefusesANamespaceThatAppearedMeanwhile` and `concurrentRestoresOfOneTenantShareANewNamespaceAtTheSource`.
- **The tester's script:** there is none.
