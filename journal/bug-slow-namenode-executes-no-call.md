# With HA, a slow NameNode executed none of Tallow's calls

- **Found by** a review of Tallow's assumptions about Hadoop (a model), by reading. It was shown with Hadoop's RPC server and a NameNode that takes 6 s for each call, not on a cluster.
- **Cause.** Calls fail over after 5 s. A timeout closes the connection, and the NameNode discards that connection's queued calls, so a longer queue starves every repetition. The limit also applied to a NameNode without HA beside a nameservice, whose client does not retry.
  The same settings lowered the backoff from 15 s to 1 s and raised only the number of failovers, so a call outlasted 10 s of safe mode instead of 105 s.
- **Fix.** After a timeout, `NameNodeTimeouts` makes two reads with the site's timeout. If the second is slow too, that NameNode's calls get the site's timeout until it is fast again. The failover provider sets the short timeout for its own calls only. The number of retries grows like that of failovers.
- **Rejected.** Doubling the timeout at each attempt: a hung NameNode would hold a call for up to 40 s after its successor has taken over.
- **Left.** Other failover providers keep the fixed 5 s.
- **Test.** `SharedFailoverProxyProviderTest`.
