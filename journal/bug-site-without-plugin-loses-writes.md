# Writes while HBase ran without the plugin were lost without a gap

Found by an independent tester (a model). HBase ran without the plugin until it had deleted a WAL. Later complete backups lacked 500 acknowledged rows.

**Cause.** For a server without records, losses came only from the entries of its remaining WALs. Those files have no links, so a deleted one went unnoticed.

**Fix.** A dead server that wrote a WAL since capture began, and has no evidence of the plugin, is a loss of every tenant. The plugin writes a start marker before its server has a WAL, so an early crash is no loss.

**Cost.** One RegionServer without the plugin costs every tenant a baseline, not only those with entries in its WALs.

**Test.** `SourceClusterTest.deadServerThatWroteAWalWithoutThePluginIsALossOfEveryTenant`. The original reproduction passes on a cluster.
