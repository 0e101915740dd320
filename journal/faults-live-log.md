# The fault campaign with the live log

The [campaign's page](../docs/fault-campaign.md#result) has the counts of the latest complete run.

## Seed 702 on 233454b0, the first complete run

It had 1,147 faults, both overload phases and all final checks, beside eight other clusters. The host took up to a third of the CPU time. It had no wrong row and no late recovery, and two incidents:

- Three seconds after the site's first promotion, the promoted copy got `capture_loss` for a remote WAL that HBase had split and deleted six minutes earlier.
- A source RegionServer and all DataNodes of its WAL were killed, and seven tenants got a gap of 222 s, as in the earlier run of this seed below.

Seventy percent of the backups were refused, because a later rollback or flipped bit had taken them before their turn. The run drew only five changes of primary, all forced promotions, so it tested no switchover.

## Three runs on builds of 0.5.0

They shared a machine with test suites. The second was stopped in favour of a newer build, and the others to free the machine. Seed 701 had 1,059 faults and restored 106 of 737 backups; seeds 702 and 703 had 364 and 189 faults.

### Seed 701

It had no finding in 1,059 faults, including the outage above the cap and the full spool with Tallow down. It was stopped 14 minutes into its queued restores, so the final comparison with the stopped source is missing.
At that load the restores fell behind, and most backups were refused because a later rollback or flipped bit had taken them. Its build lacks the fixes for [the opening's wait](bug-opening-waits-on-full-spool.md) and
[the repeated loss](bug-repeated-capture-loss.md), and met neither, so these runs do not confirm those fixes.

### Seed 702

**Two gaps for a possible power loss.** Each WAL had begun while one of the three DataNodes was down, so its pipeline had two. Both were killed before HBase began the lease recovery, 27 and 45 s after the RegionServer's kill.
No DataNode had then run since the file's start, and a restarted process looks like a lost page cache. The [guarantees](../docs/guarantees.md) state that gap; no write is known to be missing.

| option | verdict |
| --- | --- |
| Ask the DataNodes as soon as the RegionServer is silent | An answer counts only once the writer is fenced. |
| Compare the host's boot time | A DataNode's protocol reports only its process's uptime. |
| Let any kill of a DataNode justify the event | It would accept a needless gap in every round. An exact rule needs each WAL's pipeline. |

The check is unchanged, so a long run can fail on this.

**A `repository_loss` of the tenant that switches over,** 42 s after a rollback of the repository. The term that follows a rollback has a gap of 1 ms at its detection. The check now accepts that event.

### Seed 703

**A dropped tail, on real processes for the first time.** One DataNode of a pipeline of two was killed, and its RegionServer 4 s later. Capture had read 108,597 bytes, and the killed DataNode's replica had 108,502.
The other DataNode was restarting during the block's recovery, so HDFS chose the shorter replica. Every tenant got a reported gap. This is the [known issue](failures-stored-samples.md#decisions), with a killed DataNode instead of a silent one.
