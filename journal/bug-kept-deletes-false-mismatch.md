# Tombstones that the source had dropped withdrew a chain

- **Found by:** an independent tester (a model).
- **Symptom:** A `KEEP_DELETED_CELLS` table had 57 MB of tombstones in the chain, in the key range of one small chunk. The full reported `chain_mismatch`.
- **Cause:** The chain's candidate was truncated at three times `full.chunk-size`, and the rows after it counted as missing.
- **Fix:** `ChainCheck` compares a truncated candidate up to its last row, then reads and compares the rest in parts. Only a row that exceeds the limit by itself is skipped.
- **Cost:** Such a chunk takes one more read of the chain for each part, and holds two candidates at once.
- **Test:** `ChainMismatchTest.candidateAboveTheSizeLimitIsComparedInParts`, which also checks that a lost write after the truncation is reported.
- **The tester's script:** passes.
