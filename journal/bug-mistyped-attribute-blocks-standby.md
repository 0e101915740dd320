# A mistyped number blocked the standby after its correction

Found by an independent tester (a model).

**Symptom.** `hbase.hstore.time.to.purge.deletes=1d` was set with `REOPEN_REGIONS => false` and corrected seconds later.
The standby's region could not open, so the correction never applied, and promotions and restores did not end.

**Cause.** `AttributeSyntax` tried only the descriptors' getters, not the configuration keys that a region parses.

**Fix.** `ConfigurationSyntax` parses 151 numeric keys with Hadoop's parsers. They come from a search of HBase 2.6.4's
region, store, HFile and MOB code, plus the codecs' levels and buffer sizes. It also checks values that only a flush
rejects: the checksum's algorithm and size, the HFile version and the index limits. Copies suspend each invalid value.

**Cost.** `numeric-keys.properties` must follow new HBase releases.

Ranges, names and classes got [a later fix](bug-invalid-attribute-blocks-copies.md).

**Test.** `TenantIsolationIT.missingDictionariesAndMistypedConfigurationValuesAreSuspended`.

**The tester's script.** Its steps passed once after the fix, on a cluster shared with three other cases.
