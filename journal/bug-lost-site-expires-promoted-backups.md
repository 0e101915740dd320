# Empty fulls of a lost promoted copy expired its real ones

- **Found by:** an independent tester (a model).
- **Symptom:** After the remote HBase was lost, the new cluster's empty `default` was backed up as the promoted copy, and thinning expired the real fulls.
- **Cause:** Nothing checked that the namespace had the branch's fence.
- **Fix:** A full needs the same expected fence before and after it. A missing fence is reported as `standby_data_loss`, and the fulls before it are never thinned. A restored namespace becomes the copy again; a failback sends the newest full.
- **Cost:** One read of `hbase:namespace` per promoted tenant every 3 s.
- **Test:** `CopyReconcilerTest`.
- **The tester's script:** passes.
