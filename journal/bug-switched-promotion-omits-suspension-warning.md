# The promotion of a switched tenant omitted the warnings about suspended attributes

- **Found by:** an independent tester (a model).
- **Symptom:** A table lost its coprocessor without a warning.
- **Cause:** Only a first promotion read the warnings.
- **Fix:** A promotion of the remote site reads them for both kinds of tenant.
- **Remains:** `switchover`, and a promotion of the source, print none.
- **Cost:** None.
- **Test:** `PromotionWarningsTest`.
