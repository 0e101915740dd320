# An older repository forgot a tenant that began at the remote site

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** A namespace became a promoted tenant, and a repository from before that was put back. The namespace took writes, got no backup, was missing from the status, and could not fail back.
- **Cause:** Adoption looked only at namespaces without a fence, and appliers only at the catalog's tenants.
- **Fix:** `LostBranches` lists the promoted fences every 10 s. One without a branch or an origin gets a new branch at its second listing, with the event `repository_loss`. This also covers an emptied repository whose source is lost.
- **Cost:** That listing. The new branch's sync point is the time of its creation. A [frozen copy](bug-frozen-copy-without-tenant-is-unlisted.md) keeps its id.
- **Test:** `LostBranchesTest`.
- **The tester's script:** passes.
