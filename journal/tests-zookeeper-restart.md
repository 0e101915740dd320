# A restart of ZooKeeper that stopped HBase's master

In one CI run, the two tests after `HazardIT`'s ZooKeeper outage found no master. No node's log was kept.

| hypothesis | experiment | result |
| --- | --- | --- |
| The outage outlasts HBase's 8 s session, or the retries of a call | 14 outages of 8 to 34 s, with a full in flight | No process aborted. A restarted ZooKeeper gives each session its whole timeout again. |
| A client connects while the server starts, and gets no answer | 20 plain clients; the server is killed and started repeatedly | Sessions expired in 3 of 5 restarts. Each of those logs has a `NullPointerException` in `NIOServerCnxn.close`, because the database does not exist yet. |

The exception leaves the socket open. With one server, a client waits for its answer as long as the session's
timeout, so the session expires. That fits the failure: the master works until then, and the outage's own test passes.

| fix | result |
| --- | --- |
| A longer session timeout | None: sessions of 60 s expired as well. |
| Restart aborted HBase processes between tests | Rejected: it would hide an abort that the plugin causes. |
| ZooKeeper's Netty connection factory in the dev cluster | Chosen. No session of 200 clients expired in 29 restarts. No test changed. |
