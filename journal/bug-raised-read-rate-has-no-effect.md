# Fulls stayed stalled after `full.read-rate` was raised

- **Found by** `DifferentialFullIT`, in the runs of [another bug](bug-rebaseline-reads-sparse-objects.md).
- **Symptom.** After the rate went from 5 kB/s back to 300 MB/s, no tenant's full progressed for 12 more minutes.
- **Cause.** A worker reserved a whole chunk at the rate of that moment, and the limiter keeps reservations when its rate changes.
- **Fix.** Workers reserve a tenth of a second at a time, as `link.return-bandwidth` does. No other setting uses that limiter.
- **Cost.** A chunk waits for its own bytes, instead of delaying the next one.
- **Test.** `ByteThrottleTest.raisedRateAppliesToBytesThatWereRequestedBefore`.
