# A cut before a namespace drop restores without its quotas

**Open.** Found by an independent tester (a model). While the agent was down, a tenant created a table and was then dropped. A cut before the drop restored all rows, but no quotas, without a warning.

**Cause.** Probably that `JournalReader.readSettings` reads the settings at capture time, and `HBaseWalSource.readNamespaceSettings` returns empty ones for a dropped namespace.

**Test.** None yet: it needs a master with quotas.
