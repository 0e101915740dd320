# The first rolling upgrade, and Kerberos on real clusters

## Upgrade

The documented upgrade had never run, and several formats changed after 0.1.0. `RollingUpgradeTrial`
started a cluster from a build of 8c9f317 (two agents, servers and RegionServers at each site) and
restarted each process on 435f817 with SIGKILL: servers, agents, masters, RegionServers. Four tenants
took 200 recorded requests a second, and a full ran after each of the four daemons' restarts.

| check | result |
| --- | --- |
| 44 restores, one per tenant for a cut before the upgrade and after each restart | all accepted by the history checker |
| the four standbys, `verify --deep`, `check` | passed |
| events that report a loss | none |
| time until backups and standbys were current again | 4.8 to 11.1 s after a restart; 6.7 s with none |

That is one run on a 32-core host at a load average above 100. A rollback was not tried.

A second run, to 06c6a2a with run format 2 and table fulls, **failed**. Every restart was followed by
current backups and standbys, `check` passed, and the 22 restores and standbys of two tenants were
exact. Then a restore of the third was refused: its cut lay in a reported gap of 14 s. The RegionServer's
log shows that SIGKILL hit it, still on the 0.1.0 plugin, while it committed a compaction of that tenant,
which that plugin turns into a gap with or without an upgrade. The fourth tenant, `verify` and the events
were not checked, and the run was not repeated. The guide now asks for an orderly stop; the trial
still kills, so it can meet this case again.

The trial then changed to stop masters and RegionServers with SIGTERM, as the guide says. One run of it, to
c849956, passed. A crash under mixed plugins is now untested.

## Kerberos

Only the login had been tested. With secured HDFS and HBase and enforced permissions, the guide's
sentence on rights proved insufficient, and it is now a list of commands that the test executes.

- A secured master resets its directories to `hbase.rootdir.perms`, by default 700, which masks any ACL.
- The remote site needs the same read access, for drills and for promoted copies.
- Restores stage files in `hbase.fs.tmp.dir`, whose default names the Unix user, not the principal.
- A read-only ACL entry on the root directory is inherited by `staging`, where it overrides the write
  permission that HBase gives to everyone. Every bulk load failed until that directory had its own entry.

## A command selected a stalled daemon

The trial from 0.2.0 passed on 70d0b502 and failed on a later run: `status` exited with 1. An older daemon
answers health probes although it refuses format 3, and the client had selected one at each site. Nothing
was harmed. The probe now reports the format, and the client uses an older process only if no other answers.
