# Large or blocked promoted tenants stopped the others' backups

- **Found by:** a developer (a model), by reading the code.
- **Symptom:** While a server stored 64 large fulls of promoted copies, no other began. Four cuts that waited for HBase, as for an offline region, stopped every full of that server.
- **Cause:** [The round-robin](bug-large-promoted-fulls-block-others.md) admitted fulls in the order of their arrival, and a cut held one of its four permits.
- **Fix:** Tenants with 1 GiB of store files or more get at most 48 of the 64 slots. A cut holds no permit.
- **Cost:** The 49th large full waits. A server can run 64 cuts at once instead of four, and each full measures its tenant's directory first.
- **Test:** `PromotedFullSlotsTest`, `LargeFullTest.blockedCutsOfPromotedCopiesAdmitAnotherFull`.
