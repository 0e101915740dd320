# A table attribute with an invalid value kept a copy's region from opening

- **Found by:** a developer (a model), as the remainder of [a mistyped number](bug-mistyped-attribute-blocks-standby.md).
- **Symptom:** With `hbase.hregion.compacting.memstore.type=true` or `hbase.hstore.flush.retries.number=0`, a region does not open. With `hbase.hash.type=md5` or `zlib.compress.level=9`, its flush fails. Copies got these values unchanged.
- **Cause:** Only the syntax of numbers was checked: not their ranges, enumerations, the types of classes or combinations of keys.
- **Fix:** A search opened, wrote, flushed, compacted and read real regions of four store types. It set 1,331 keys, taken from the string constants of HBase 2.6.4 and from the look-ups of those regions, to seven values each. `ConfigurationSyntax` has a range, a pattern or a supertype for the keys that failed. `StoreConflicts` checks the combinations that HBase's code rejects. Copies also suspend the keys that select a file system.
- **Cost:** Both lists must follow new HBase releases. A class that only the site has is not checked for its type, and the search ran without a RegionServer and without HDFS.
- **Test:** `InvalidAttributeTest`; 15 of its cases failed with the former code.
