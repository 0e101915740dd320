# A restore to a long namespace made the remote master loop and fill HDFS

Found by an independent tester (a model).

**Symptom.** A restore to a namespace of more than 255 bytes was accepted. The master repeated
`CreateNamespaceProcedure` without a delay or an end. A table name of that length left a master's worker stuck.

**Cause.** `HBaseRestoreTarget.checkTarget` checked the characters of the names and not their lengths. HBase checks
neither length, and retries when HDFS refuses the directory.

**Fix.** A restore with a namespace or table name of more than 255 bytes is refused at once. Every creation of a
namespace checks the length too, which ends a job that an earlier release accepted. Tallow cannot end a procedure that
already loops.

**Cost.** The limit is fixed, also where `dfs.namenode.fs-limits.max-component-length` is higher.

**Test.** `TenantIsolationIT.nameThatHdfsRefusesNeverReachesTheMaster`.

**Result.** The script that showed the bug on a running cluster passed once after the fix.
