# An empty time in a request selected the default

- **Found by** an independent tester (a model), on a running cluster.
- **Symptom.** A revert with `"to": ""`, as from an unset shell variable, reverted everything up to the present.
- **Cause.** The JSON library reads an empty string as null.
- **Fix.** Every time in a request body must be absent, null or valid.
- **Cost.** None.
- **Test.** `ApiJsonTest.emptyTimeIsNoDefault`.
