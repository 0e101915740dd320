# A resumed master logged an old truncation again

Found by an independent tester (a model). A master paused beyond its session while it truncated tables. After it resumed, backups and the standby had empty tables, without a gap.

**Cause.** Nothing fenced the former master. Its pending records skipped the successor's journal numbers and landed after them.

**Fix.** Every change that a master makes in the spool is a rename from or into its own staging directory, after a check that HBase has not renamed its procedure store's WAL directory. A successor deletes the other staging directories before it reads the journal, so a pause between check and rename changes nothing either. A fenced master discards its writes, leaves its backlog flag alone and answers no sample.

**Cost.** A few more NameNode calls for each record and each sample of the master. A paused master that still has an earlier plugin is not fenced.

**Test.** `MasterJournalTest.resumedMasterChangesNothing` and `masterThatPausesJustBeforeItsCommitAppendsNothing`. The original reproduction passes on a cluster. It showed the bug only in some runs, so the unit tests are the evidence.
