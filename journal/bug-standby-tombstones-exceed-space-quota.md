# A standby's tombstones put the tenant over its space quota

- **Found by** an independent tester (a model).
- **Symptom.** A queue table used 11 kB of a 3 MB quota. After a switchover the new primary reported 4.65 MB and refused puts, while the old one was read-only.
- **Cause.** A standby keeps the tombstones that its primary has purged. The activation applied the quota to those files, and nothing compacted them.

| option | why not, or why |
| --- | --- |
| The standby purges when the primary has | Its index of masked puts and its replay rely on those tombstones. |
| The plugin reports a smaller size | HBase has no hook for that, and the excess is unknown. |
| Compact before the switchover | A standby keeps the tombstones, and a promotion cannot wait. |
| Compact only a tenant that is over its limit | One just below it is refused a little later. |
| **Defer the space limits until a major compaction** | Chosen. |

- **Fix.** If the copy has recorded a purge, its activation leaves the space limits in a namespace property. `DeferredSpaceLimits` compacts the tables with a purge, waits until their old files are gone and the master has the new sizes, and applies the limits. Capture logs the limits as if they were in effect, and one that an operator sets meanwhile wins.
- **Also.** HBase enables a table that the policy `DISABLE` has disabled only if its own master did that, so the table would stay disabled at a new primary. The same job enables a disabled table that exceeds such a limit, and the new master then enforces it. The log does not say who disabled a table, so one that is smaller at the new primary stays disabled.
- **Cost.** A tenant with a space limit gets one major compaction of each table whose deletes were purged, at each change of primary. Its limits are not enforced until about four minutes after that ends. After an offline promotion they wait for a server. A limit that is removed meanwhile returns.
- **Test.** `ThrottledCopyIT.spaceLimitWaitsForTheCompactionOfPurgedTombstones`.
