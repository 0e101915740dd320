# A namespace of more than 241 bytes got no backup

Found by an independent tester (a model).

**Symptom.** A tenant with a name of 245 bytes never got a baseline.

**Cause.** A tenant's id, which is its name and a number, names a directory. HDFS and local file systems allow 255
bytes.

**Fix.** `LongNameStore` stores a longer path component as nested directories, in spools and repositories on a file
system.

**Cost.** Where HDFS allowed longer components, such a tenant's existing directories must be moved to the nested names.

**Test.** `ObjectNameTest.componentsOfAnyLengthAreStoredListedAndDeleted` and
`TenantIsolationIT.namespaceWithTheLongestNameIsCopied`.
