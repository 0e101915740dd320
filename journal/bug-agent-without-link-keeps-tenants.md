# An agent without a link keeps its tenants

**Open.** Found by an independent tester (a model). One of two agents could not reach the servers. Its tenants got no backups and no fence, while status showed the link as up.

**Cause.** Ownership follows only the membership in ZooKeeper. `Shipper.updateTenants` and `FailoverService.pollServers` serve only owned tenants, and `LinkStatus.combine` needs only one connected agent.

**Test.** `ShipperTest.agentShipsTheTenantsOfAnAgentWithoutALink` is expected to fail. It covers shipping, and neither the fence nor the status.
