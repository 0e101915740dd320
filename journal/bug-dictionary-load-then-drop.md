# A bulk load and a drop of a table with a ZSTD dictionary stalled its tenant

- **Found by:** an independent tester (a model).
- **Symptom:** The table was dropped before an agent had read its load. Sealing then failed with "Dictionary mismatch" without end, and the whole tenant's recovery point stopped.
- **Cause:** Only the table's descriptor names the dictionary. Neither the HFile nor HBase's bulk load marker does, and the failure counted as transient.
- **Fix:** That very error of the codec makes the load unreadable, which is a reported gap in that table. An exact copy would need the dictionary's path in the plugin's record, and the dictionary itself, which its owner may delete with the table. That was not built.
- **Cost:** That table's times between the load and the drop are not restorable.
- **The tester's script:** The stall ends after a few seconds, with a table full. The script still exits with 1, because it restores a cut inside the gap.
- **Test:** The end of `RegionCursorTest.fileWithAZstdDictionaryIsReadByFullsAndBulkLoads`.
