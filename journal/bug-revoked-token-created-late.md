# A revoked token became valid at the source

- **Found by:** an independent tester (a model).
- **Symptom:** `token revoke` exited with 0 while the creation waited in a paused agent.
- **Cause:** Status 404 counted as a confirmation.
- **Fix:** If only one site knows the name, the command creates it at the other with a discarded secret and revokes it. The late creation is then refused. A mistyped name stays free. A program that calls the API itself must do the same.
- **Cost:** Two more requests in that case.
- **Test:** `TokenRevocationTest`.
- **The tester's script:** passes.
