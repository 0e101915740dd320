# A rollback of the remote HBase to a time after a promotion was not reported

- **Found by:** a developer and a reviewer (models), by reading, as the remainder of [an earlier fix](bug-remote-rollback-hides-promoted-loss.md).
- **Symptom:** The promoted copy lacked its later writes, and no event said so. The fulls with those writes were thinned, and a failback copied the older rows. In the phase `requested`, the same held for a rollback to the standby.
- **Cause:** Only the fence was compared with the catalog, and it does not change while a copy takes writes.
- **Fix:** Every 10 s, and before a full completes, the server raises a mark in table `hbase:tallow_standby` and then commits it. The write is conditional on the committed mark, so it cannot hide a rollback. A lower mark is `standby_data_loss`: the earlier fulls are no longer thinned, a running failback is abandoned, and a new one is refused until `tallow standby promote` accepts the copy.
- **Cost:** One put and one commit every 10 s for each promoted tenant, whose fulls now need that table. Three optional fields in the catalog.
- **Limit:** A rollback to a time after the last committed mark leaves a state that nothing outside the remote HBase contradicts. It removes no write that a backup has.
- **Test:** `PromotedCopyRollbackTest`, `ThrottledCopyIT.branchRecordsNeverDecreaseAndRefuseALostMark`.
- **On a running cluster:** An older copy of the remote root directory was reported, and the failback was refused. A restart of the remote HBase was not reported.
