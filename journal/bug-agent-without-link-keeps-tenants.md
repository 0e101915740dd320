# An agent without a link kept its tenants

- **Found by:** an independent tester (a model).
- **Symptom:** One of two agents could not reach the servers. Its tenants got no backups and no fence, while status showed the link as up.
- **Cause:** Ownership followed only the membership in ZooKeeper.
- **Fix:** Agents store in the spool whether they reach a server. After 30 s in which one does not and another does, `ConnectedAgents` moves its tenants, fulls and fences to the connected agents, and it reports a problem. It goes on capturing WALs.
- **Cost:** With several agents, each writes one small object and reads those of all every 5 s.
- **Test:** `ShipperTest.agentShipsTheTenantsOfAnAgentWithoutALink`, which failed before, and `ConnectedAgentsTest`. No cluster test cuts off one agent.
- **The tester's script:** none.
