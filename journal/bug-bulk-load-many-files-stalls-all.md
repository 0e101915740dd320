# A bulk load of 1,200 files into a region stalled every tenant

Found by an independent tester (a model).

**Symptom.** Every capture pass failed with `Name length (51948) exceeds the maximum allowed (50000)`.

**Cause.** A load's list of files is a map key in the shard's commit. Jackson writes a key of any length, and by default
reads at most 50,000 characters of a key and 20 million of a string. Namespace properties had the same limit. Its writer
also refused a message that was truncated inside a surrogate pair.

**Fix.** Only the document's size limits a key or a string, and an unpaired surrogate is replaced. A stalled shard
continues once its agent is upgraded.

**Cost.** None.

**Test.** `DocumentFormatTest.roundTripsLongKeysAndStrings` and `encodesAMessageThatWasTruncatedInsideASurrogatePair`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
