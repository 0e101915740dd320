# After a WAL stall, RPC handlers spun for ever

- **Found by** an independent tester (a model). Ten clients updated one row of 50 columns with two cell TTLs, and the WAL's DataNode paused for 40 s. The region then took no write and could not flush, until its server was killed.
- **Cause.** An edit listed a predecessor once for each shared column, and one that timed out kept its list. The next edit walked these lists recursively, so *d* failed edits of *n* columns took *n*^*d* calls. The deadline was checked only while sleeping.
- **Fix.** `RecentWrites` visits each edit once, without recursion, and drops an evicted edit's list. Its poll interval grows with the wait, up to 10 ms.
- **The other waits for earlier writes** use HBase's `MultiVersionConcurrencyControl.await`. HBase makes the same request wait for the same writes before it answers, so they add no wait, and end with HBase's timeout of a WAL sync.
- **Test.** `RecentWritesTest`.
