# MOB store files that were loaded into a plain family made the copies differ

- **Found by** a developer (a model), by reading. The test reproduced it on a cluster; there is no tester's script.
- **Symptom.** The source returned the loaded references, and restores returned their values.
- **Cause.** Capture resolves every loaded reference, and does not know the family's `IS_MOB` at the time of the load.
- **Fix.** The region invalidates the table if such a file is loaded into a family without `IS_MOB`. The table full copies what the source returns.
- **Cost.** That gap. Each loaded file is opened once more. One that a store wrote and that has tags is searched for up to 5 s, and then presumed to have a reference.
- **Test.** `StoreFileCases.copiesHaveTheReferencesThatALoadAddsToAFamilyWithoutMob`. It failed without the fix.
