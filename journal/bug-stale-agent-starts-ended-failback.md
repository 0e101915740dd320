# An agent could start a step of an ended failback

- **Found by:** a developer (a model), by reading.
- **Symptom:** An agent with an outdated task got the plan of an abandoned or finished failback, with which it evicts the tenant's log and changes its namespace. This was not reproduced on a cluster.
- **Cause:** Servers sent the plan of any full.
- **Fix:** The plan, which each step reads first, is sent only for the running failback's full. An agent that pauses after that read is still limited only by the source's marker, which covers drops and loads, not quotas or grants.
- **Cost:** One catalog read per step.
- **Test:** `CopyReconcilerTest.agentOfAnAbandonedFailbackGetsNoPlan`. It failed with the fix disabled.
- **The tester's script:** none.
