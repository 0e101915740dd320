# A family with a ZSTD dictionary got no full

Found by an independent tester (a model).

**Symptom.** Every full failed with "Problem reading HFile Trailer", and the tenant was `stalled`.

**Cause.** `SnapshotFiles` opened store files with the site's configuration. Only the descriptor names the dictionary.

**Fix.** `CodecOptions` adds the `hbase.io.compress.*` attributes of the table and the family. Fulls take them from the
snapshot, bulk loads and raised limits from the table's current descriptor, and `LayerOrder` from the restored table.

**Cost.** One read of the table's descriptor for each bulk load and raised store.

**Not covered.** [A drop before an agent reads the load](bug-dictionary-load-then-drop.md) is a gap in that table.
The plugin's check of a loaded file's family (`LoadedFamilies`) cannot open such a file, and logs a
warning. HBase 2.6.4's `DictionaryCache` loads a process's first dictionary for every path, in an agent as in a
RegionServer.

**Test.** `RegionCursorTest.fileWithAZstdDictionaryIsReadByFullsAndBulkLoads`.

**The tester's script.** Its steps passed once after the fix, on a cluster shared with three other cases.
