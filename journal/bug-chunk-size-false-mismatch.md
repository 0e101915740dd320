# A smaller `full.chunk-size` on the servers withdrew every chain

- **Found by:** an independent tester (a model).
- **Symptom:** With 16 MiB on the agent and 4 MiB on the servers, each full reported `chain_mismatch`.
- **Cause:** The rows after a truncated candidate counted as missing.
- **Fix:** [The rest is compared in parts](bug-kept-deletes-false-mismatch.md).
- **Cost:** Such chunks still cross the link whole.
- **Test:** `ChainMismatchTest.candidateAboveTheSizeLimitIsComparedInParts`.
- **The tester's script:** passes.
