# Review of structure and vocabulary

The review searched all Java sources for each kind of fault, and read what the searches found. It did
not read every file.

| Subject | Method | Result |
| --- | --- | --- |
| Duplicated logic | Runs of six lines of the same shape (215 pairs), and equal method bodies | Most pairs are option declarations, constructors and HBase's hook signatures. Merged: the tenant lookup of four route classes, four searches for a node's process, six test `Ownership` records, three restore checks, the client set-up of five tests, and repeated work in `ChainScheduler` and `Sequencer`. |
| Dead code | Declarations without a reference; dependencies without an import | One unused dependency, hash4j in `tallow-storage`. `SealExecutors.DIRECT`, `ShapeSample` and `Bottleneck.setConnectionMbps` serve only tests and benchmarks, and stay. |
| Vocabulary | Every word in an identifier, and the first word of every method | Replaced room, rival, straggler, leftover, verdict, absorb, calm and others. The state machine's accessors got a verb. |
| Errors | Exceptions with a constant message | Three request errors now name their values. One gap event claimed a wait of 60 s that had not happened. |
| Comments | Words of history and narration; a third of the inline comments of main sources, read | No finding. |
| Modules | `ArchitectureTest`, and the poms against `docs/contributing.md` | They agree. |

Left as they are:

- `SourceMasterObserver` and `StandbyApplier` are close to the limit of 500 lines.
- In `tallow-core`, the package `catalog` has import cycles with `image` and `standby`.
- Many methods are a bare verb whose noun is the class or the argument, such as `SortedRun.arrange`.
  `Cell.rawSize` and `TenantReport.key` follow the convention of record accessors.
