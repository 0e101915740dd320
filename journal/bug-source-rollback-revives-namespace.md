# A namespace whose drop a rollback undid got no backups

- **Found by** a developer (a model), by reading.
- **Symptom.** After a rollback of the source's HDFS, the namespace had the id whose log had ended. While idle it could stay so. If that id was erased, the servers confirmed and discarded all its log.
- **Cause.** An agent ended the id only when a shipment was refused, and the receipt for an erased id did not say that its log had ended.
- **Fix.** That receipt now says so, and an agent ends the id when it gets one for a master's start.
- **Cost.** None.
- **Test.** `TenantShipperTest.masterStartWithinTheLogOfADroppedTenantEndsItsId`. On a cluster, a dropped and an erased namespace both got a new id, a baseline and a standby.
