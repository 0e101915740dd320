# A family's ZSTD dictionary path aborted remote RegionServers

Found by an independent tester (a model).

**Symptom.** A family had `hbase.io.compress.zstd.dictionary=/dictionaries/x.dict`, a file in the source's HDFS. The
flush of its standby aborted the remote RegionServer, which stopped other tenants' standbys.

**Cause.** `TableAdapter` checked only paths with a scheme, and never that the file exists.

**Fix.** `CompressionDictionaries` suspends the attribute unless the file exists in the site's file system. A path that
only a RegionServer can resolve, such as `resource://` or `file://`, stays at the source and in a table that already
uses it.

**Cost.** One NameNode call for each dictionary when a copy is created or altered.

**Test.** `TenantIsolationIT.missingDictionariesAndMistypedConfigurationValuesAreSuspended`.

**The tester's script.** Its steps passed once after the fix, on a cluster shared with three other cases.
