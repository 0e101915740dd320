# A rollback of the remote HBase promoted a tenant that had failed back

- **Found by:** an independent tester (a model), on a running cluster.
- **Symptom:** The remote disks of a finished promotion were put back. Without a command, the tenant was promoted at a sync point that the copy lacked, and its source was fenced. The advised failback deleted acknowledged rows.
- **Cause:** The applier took every promoted fence of its tenant for a promotion that the repository had lost.
- **Fix:** The end of a failback records that copy's last epoch, and the standby continues above it. A promoted fence up to that epoch is no promotion, so the applier reports `standby_data_loss`.
- **Cost:** One optional field in the catalog, which the failbacks of earlier releases lack. The returned namespace is writable, so Tallow does not replace it: the standby is `stalled` until an operator drops it, as the status says.
- **Test:** `RolledBackFenceTest`.
