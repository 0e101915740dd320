# Audit of the assumptions about HDFS, ZooKeeper and S3

The auditor, a model, wrote none of the audited code. It wrote the fixes below, which nobody else has
reviewed. Earlier audits compared the code with HBase only.

## Sources

| system | opened |
| --- | --- |
| Hadoop 3.4.2 | `ClientProtocol`, `DFSClient`, `DistributedFileSystem`, `DFSInputStream`, `DFSOutputStream`, `DFSStripedOutputStream`, `BlockReceiver`, `FSDirRenameOp`, `FSDirXAttrOp`, `FSDirStatAndListingOp`, `FSNamesystem.recoverLeaseInternal`, `DFSConfigKeys`, both observer proxy providers; the relevant methods of each |
| Curator 5.9.0 | `GroupMember`, `PersistentNode`, `CuratorCacheImpl`, `PersistentWatcher`, `EnsembleTracker` |
| AWS SDK 2.59.7 | `RetryableStageHelper`, `ResponseTransformer`. The sources of its S3 and HTTP client modules were not available, so those were tested against a scripted server |
| S3 | Excerpts of the user guide's "How to prevent object overwrites with conditional writes", and of the Kotlin SDK's reference for `ifNoneMatch` and `contentMd5` |
| HBase 2.6.4 | `FSHLog`, `AsyncFSWAL` and their writers, `SecureBulkLoadManager`, `ZKConfig`, `Compactor`, the compaction matchers, `HRegion`'s batch |

ZooKeeper's own source was not opened. Nothing ran against Amazon S3, or through a NameNode failover.

## Findings

Each test failed without its fix, except where noted.

| | finding | fix | test |
| --- | --- | --- | --- |
| 1 | **Data loss.** When an S3 connection closed in a body, the JDK's client and the SDK returned the bytes so far as a success. Readers record that as damage, and the intact segment or full is then deleted. | The length is checked, and the request retried | `S3FaultTest` |
| 2 | **Wrong answer.** A connection that closed before a listing's body gave an empty directory, and so an empty catalog. | A page needs `IsTruncated` | `S3FaultTest` |
| 3 | **Leak.** Under the default umask and the install guide's ACLs, every HDFS user could read the spool, which is not encrypted, and a restore's staged HFiles. | No access for other users | `KerberosIT`, for the spool only; not run without the fix |
| 4 | **Data loss.** A half-written or truncated configuration file was applied if it had the required keys. A lost line shortened a retention, and a shorter list excluded tenants. | Such a file must be read twice; a removed retention stays until a restart | `SettingsFileTest` |
| 5 | **Data loss.** An observer NameNode shows a client only that client's own writes. Another process's new WAL, record or journal file could seem missing, which is a gap. | An `msync` before every read | `ObserverReadTest` |
| 6 | **Data loss.** If a tenant's `keys/` directory was missing, a server created a new key. Intact objects then fail authentication. | Refused while the catalog exists | `EncryptedObjectStoreTest` |
| 7 | **Unprotected tenant.** YAML's number rules turned the unquoted namespaces `007` and `2024_01` into `7` and `202401`. | Values are read as written | `SettingsFileTest` |
| 8 | **One tenant stalled all.** A table name near 255 bytes made an intent's name too long for HDFS, and the master's writer retried it forever. | Long names are split over directories | `WalSourceIT`, `RecordDirectoryTest` |
| 9 | A table with a name of 200 bytes could not be restored, because a bulk load adds 68 bytes and the user's name to it. | A short staging name | `RestoreJobIT` |
| 10 | HBase only logs a failed close of a rolled WAL, and its lease lasts as long as the server. Capture waited for the close. | The plugin recovers the lease; agents lack the permission | `WalSourceIT`, on a real `FSHLog` outside a RegionServer |
| 11 | Membership ignored `zookeeper.znode.parent`. Two installations on one ensemble left tenants to each other's processes. | A scope in the node's name | `ZooKeeperOwnershipTest` |
| 12 | Curator's cache needs a server of 3.6 or later. Against 3.5.10, each of two members saw only itself; now each sees both. By reading, the cache can also miss a member if the parent node is recreated with the same child version, and the client lacked HBase's TLS options. | One-time watches; HBase's client options | One manual run; TLS is not tested |
| 13 | A directory holds 2^20 files. A 10 TB full has 600,000 chunks per snapshot, and 37 days of the reference load are four million parts, so a tenant with a quarter of it would fill its `log/`. | Subdirectories | `FullSimulationTest`, `RetentionTest` |
| 14 | Uploads had no digest, which Object Lock requires, and a 409 was not retried. | `Content-MD5`; a retry | `S3FaultTest` |

Finding 5 was also run once on a real active and observer NameNode, with a tailing backoff of at most 1 s. A second
client found 34 of 50 new objects missing before the fix, and none after it. The fix costs one call per read at such a site.

Options that were rejected: a path per installation for finding 11, since a rolling upgrade must see the
members of 0.1.0; a second read of every changed file for finding 4, which doubles the delay of raising a cap.

## Assumptions that hold

| assumption | evidence |
| --- | --- |
| A rename without overwrite is a create-if-absent, also when retried | `rename2` is `@AtMostOnce`. After the retry cache's ten minutes, the missing staged file makes the outcome unknown |
| `SYNC_BLOCK` syncs the last block and its directory | `setCurrentPacketToEmpty`, also for striped files; `BlockReceiver` |
| A commit log's listing is one page | At most 256 commits above a checkpoint, against pages of 1,000 |
| A paged listing keeps every name that exists throughout | It continues after the last name |
| A record fits an attribute, or becomes content | Above 16,384 bytes the NameNode's error stays a `RemoteException` |
| A repeated `create` or `rename` of a plugin record is harmless | Each checks for its target. A journal record can appear twice, but before its procedure goes on, or else with a loss if it begins a generation |
| A WAL's stale visible length loses nothing | The limit comes from the RegionServer; a shorter file is an error, and is retried |
| Missing blocks, denied access and a missing bucket are no absence | `BlockMissingException`; `S3FaultTest` |
| A 412 after a lost response can be the writer's own object | `numAttempts`; `S3FaultTest` |
| S3's limits of multipart uploads and batch deletes; the size of a znode | None is used: one PUT and one DELETE per object, and empty nodes |
| An expired session joins again | `PersistentNode`; `ZooKeeperOwnershipTest` |
| An outage of 36 h fits a spool directory | 10,800 segments per tenant before merging |

Of 28 differently saved or mistyped forms of one configuration file, 22 gave the expected result, and 6 were
refused with their cause. The other defaults and the warnings in `docs/` gave no further finding than those below.

## Review of two plugin fixes

| commit | verdict |
| --- | --- |
| 812d5cd | Right: `COMPACT_DROP_DELETES` means all files. It still drops a covered tombstone one put earlier than stock HBase, which matters only for a backdated put in the memstore. |
| 06c6a2a | Right, and the excess invalidates the table. The limit is checked after a whole column is read, so one column is not bounded. HBase also gives a rewritten version the TTL of a `Put` that carries the tombstone. |

## Open

- Recorded damage is final. An object that an operator removes and puts back, or a repository that is
  verified while it is being copied, loses that segment or full, with its intact objects. [Fixed later](catalog-quarantine.md).
- Expiry trusted the server's clock. It is now bounded by the newest log of any tenant plus a day. A promoted
  tenant's times come from the remote site, so with one the bound is no longer independent.
- A misspelled `tenants.NAME.retention` leaves the default. A tenant may not exist yet, so `tallow check` only warns.
  Fixed later: such a retention applies to every tenant without its own. An error would stop a daemon for a namespace that
  is yet to be created, and matching similar names would miss other mistakes.
- A manifest takes 182 bytes per chunk with keys of 32 bytes. With 600,000 chunks it stores 34 MB, and
  encodes and decodes in 2.5 CPU seconds in a 2 GB heap. With 1.8 million, which is a 10 TB table that HBase compresses
  threefold, it exceeds the 256 MiB of a document, and the full cannot complete at the default `full.chunk-size`.
  Nothing refuses such a full at its start. [Fixed later](fulls-chunk-indexes.md).
- A table name above about 180 bytes stalls its tenant's standby, by reading; HBase cannot bulk-load it. [Fixed later](tables-long-names.md).
- On S3, deleting a full takes one sequential request per chunk.
