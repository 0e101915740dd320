# One expired cell TTL withdrew a chain

- **Found by:** an independent tester (a model).
- **Symptom:** A put with a TTL overwrote a flushed value. After a full and the expiry, the next full reported `chain_mismatch`.
- **Cause:** The source shows the older version again, and the first full had omitted it. The comparison allowed for that only if the chain had the older version.
- **Fix:** The comparison omits a snapshot's put that lies below an expired version of the chain in the same column. The rest of the row is still compared.
- **Cost:** A chunk that still differs reads the chain's history once more. Cuts between the expiry and the next full lack the older version, as before.
- **Test:** `ChainMismatchTest.versionBelowAnExpiredCellOfThePreviousFullIsNoMismatch`, which also checks that a lost write in that row is reported.
- **The tester's script:** passes.
