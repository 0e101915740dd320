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

## Kerberos

Only the login had been tested. With secured HDFS and HBase and enforced permissions, the guide's
sentence on rights proved insufficient, and it is now a list of commands that the test executes.

- A secured master resets its directories to `hbase.rootdir.perms`, by default 700, which masks any ACL.
- The remote site needs the same read access, for drills and for promoted copies.
- Restores stage files in `hbase.fs.tmp.dir`, whose default names the Unix user, not the principal.
- A read-only ACL entry on the root directory is inherited by `staging`, where it overrides the write
  permission that HBase gives to everyone. Every bulk load failed until that directory had its own entry.
