# With one promoted tenant, a wrong remote clock expired other tenants' backups

Found by an independent tester (a model). The remote site's clocks ran 40 days ahead while one tenant was promoted. Other tenants' fulls expired a minute after they were taken.

**Cause.** Expiry was bounded by the newest log of any tenant, and a promoted copy's times come from the remote site's own clock.

**Fix.** Only log from the source bounds expiry. A promoted copy's own times still let its fulls be thinned to one per day.

**Cost.** While the source ships no log, a promoted copy's daily fulls do not expire.

**Test.** `ExpiryClockTest`. The original reproduction passes on a cluster.
