# Traffic towards the source

## Problem

`link.bandwidth` limited only what agents send. A restore to the source writes HFiles straight into its
HDFS, and a failback answered with pages of 1 MiB as fast as they were asked for. Both fill the
direction that carries the log's acknowledgements and credit.

## Options

| option | verdict |
| --- | --- |
| Credit from the link's arbiter | It would charge the log for bytes in the other direction of a duplex link, and HDFS traffic does not pass through it. |
| Pace the cells' raw size | Simple, but a compressed family would use a fraction of the budget. |
| Pace the bytes of the files and pages, per server | Chosen. The default is half of `link.bandwidth`. |

The shares of the servers are static, so a failback, which one server answers, gets only that server's
share. A page is a tenth of a second of the budget, because an acknowledgement waits behind it on the
same connection. Failback requests moved from the control class to the baseline class: a handler that
waits for the budget must not be one that stores log.
