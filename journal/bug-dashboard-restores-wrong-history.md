# The dashboard restored the wrong history of a promoted tenant

- **Found by:** an independent tester (a model), in Chromium. [An earlier fix](bug-dashboard-restores-newer-tenant.md) caused it; no release has it.
- **Symptom:** On the page of a name, a restore after a promotion was `complete`, with a warning, and lacked the 100 rows written to the promoted copy. The API refused the same request by name.
- **Cause:** The page always posted the tenant's id. The server restores an id as it is, without selecting the history.
- **Fix:** The page posts the name or id that selected it.
- **Cost:** None.
- **Test:** `DashboardPageIT.restoreNamesTheTenantAsThePageDoes`.
