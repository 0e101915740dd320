# Review of the checks that changed for release 0.5.0

The tester of the [release audit](audit-release.md) read the diff of every modified or deleted test, of `.ci/` and of the poms from e396a850 to 068c0a04. It ran none of those tests, and its own additions to `JournalReaderTest`, `MasterJournalTest` and `RecordWriterTest` had no second reader.
[Three](review-checks-format-5.md) [earlier](review-checks-live-log.md) [reviews](review-checks-switchover.md) cover the changes since 0827f16c, and were not repeated.

## Changed checks

| check | change | judgement |
| --- | --- | --- |
| `PeakFaults` | A fault lasts until every tenant is 10 s past its start, with the node absent. | An earlier change had ended faults by a timer, which no review had noted. It is again as strict as 0827f16c. The two faults of the remote HDFS and ZooKeeper, which are new, check standbys only after the node's return. |
| `SwitchoverCase` | Allows only `primary_changed` again. The queue's removal moved after the rejoin. | Stricter on events. It requires a write at the target, and no longer that the last write was there, which was a race. |
| `SourceRepairIT`, `DisasterIT` | Only the promoted fence may be added to the namespace; an agent dies during the transfer. | Stricter. Both restore what the last review found easier. |
| `SilentHostIT` | The default session timeout, and pauses of agents and servers. | Stricter. |
| `PrimarySimulation`, `PrimaryChecks`, `PrimaryRecordTest` | A tentative term is exempt from the check of invalidations, and any term may replace it. More faults and required counters. | Follows the design: no site has a tentative term, and it is checked once confirmed. The seeds have other histories. |
| `JournalReaderTest` | The order of two concurrent reads is free. | The same reads are required. |
| `MobFileCleanerTest`, `RollingUpgradeTrial`, `ReleasedRepositoryWriter` | New cases; restores run four at a time. | Stricter. |
| `StandbySyncIT`, `SwitchoverCase`'s snapshot | A step is sized by the frame limit; the pattern names the tenant. | As strict. |
| `TenantWriteBenchmark` | Uses the default `capture.interval`. | It asserts no time. Its figures are not comparable with earlier ones. |
| `TailLossSealingTest`, `LinkArbiterTest`, `RoleCases`, `GroupLogFixture`, `FrameShippingTest` and the others | Moved helpers, new arguments, one rename. | No assertion changed. |

## The duration of CI

The question is whether an assertion, fault timing, workload or seed became easier since 0827f16c for the sake of CI's duration.

- **None was found in the tests.** A search of all modified test files for changed numeric constants and seed ranges found only the simulation's count, which moved to `Seeds` and is still 2,000. Inline numbers rest on the four readings.
- No test is disabled, tagged out or rerun after a failure. The one new assumption is false only outside CI. The poms' includes and excludes are unchanged.
- The gain comes from the two concurrent halves, the order of classes, and the JVMs' options.
- **One effect remains,** which the [first review](review-checks-format-5.md#what-is-not-as-strict) names: cluster tests run without C2, so a workload that runs for a fixed time without a rate limit writes less. It is unmeasured.
- The checks that became easier for other reasons, mostly with a deleted mechanism, are listed in the earlier reviews.
