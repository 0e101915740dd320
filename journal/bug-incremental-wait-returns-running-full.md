# `backup start --incremental --wait` confirmed a full that was already running

Found by an independent tester (a model). For a promoted tenant, the command exited with 0 at once, and printed an earlier, running full that lacked acknowledged rows.

**Cause.** Each backup of a promoted tenant is a full, and only `--full` waited for one or noticed an earlier one.

**Fix.** With `--wait`, the command waits for a full that starts after the request. The server refuses an incremental of a promoted tenant while an earlier full runs.

**Cost.** None.

**Test.** `BackupStartCommandTest` and `BackupRoutesTest`. The original reproduction passes on a cluster.
