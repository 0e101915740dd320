# A full of a split region chose another value among equal loaded keys

- **Found by:** a developer (a model), with [the fuzzer](bug-fuzzer-masked-cells-differ.md) on a running cluster.
- **Symptom:** A read-only table got two loads with one key, and was split. A restore and the standby had the other load's value.
- **Cause:** HBase adds one to the sequence id of a top reference, unless its file has none. `RegionCursor` always added it, and so preferred a reference to a linked file.
- **Fix:** It follows HBase's rule.
- **Cost:** None.
- **Test:** `RegionCursorTest.topReferenceToAFileWithoutASequenceIdKeepsItsOrder`, which failed without the fix.
