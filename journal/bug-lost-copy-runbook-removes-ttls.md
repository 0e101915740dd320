# The remedy for a lost promoted copy removed its TTLs

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** The status, the error and the manual gave a restore without `--keep-ttl`. That copy has no TTLs, and a failback takes its schema to the source.
- **Cause:** A restore removes TTLs by default, which suits an inspection but not a table that returns to service.
- **Fix:** All three give `--keep-ttl`.
- **Cost:** None.
- **Test:** None; only the texts changed.
