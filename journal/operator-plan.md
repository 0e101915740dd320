# Planning before enrolment

`plan` read its rates from received log, so it could not size an installation. HBase's metrics alone do not suffice: they count
requests, not bytes, and store sizes depend on compression and block encoding. `plan` therefore reads samples of WALs and tables,
encodes them as the link would, and scales them by HBase's write counters and the store files' cell counts.

One run checked it, with 20 tenants, 3 MB/s of writes, a table of 600 MB, and a link of 40 Mbps with 0.1% loss. The plan was made
while no agent or server ran.

| figure | planned | measured |
| --- | --- | --- |
| first fulls | 394 MB | 420 MB |
| backlog | 188 MB after 150 s | 180 MB after 142 s |
| catch-up | 50 s | about 53 s |
| files in the spool | 1,273 | 433, so the constant for each tenant was lowered from 60 to 20 |
| all tenants protected | 117 s | 296 s |

The last row does not test the formula: the plugin had held the WALs of the table's load, so the table also crossed as log, and
the link was full throughout. Repository, standby, drill and machine figures were not compared with a run.
