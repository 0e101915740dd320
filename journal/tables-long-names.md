# Tables with long names

## Problem

HBase accepts a table name of up to 255 bytes, HDFS's limit for a path component. It then puts that name into
longer ones, which HDFS refuses.

| path | longest table name | breaks |
| --- | --- | --- |
| a bulk load's staging directory | about 180 bytes | the standby's baselines and large steps |
| a clone's back reference to a file | 222 bytes | publishing a restore |
| Tallow's own work directory | 248 bytes | creating and dropping a standby table |

## Options

| option | verdict |
| --- | --- |
| A shorter name at the standby | A promoted copy needs the real name, and existing standbys have it. |
| Puts instead of files | A second load path, with its own order of layers, at about a quarter of the speed. |
| The staging directory of another table | Chosen. A RegionServer loads from whichever directory the request names. `hbase:meta` is always online. |
| Restore straight into the target | It would be visible, and incomplete, for the whole job. |
| Keep the files, clone the empty staging table, then load copies | Chosen above 222 bytes. The clone's region ids still identify the job's own table, and the step can be repeated. |

## Left

A failback would load into a fenced namespace, after it has dropped the source's tables. With a name above 222 bytes it is
therefore refused before it changes the source. Long namespace names are not tested.
