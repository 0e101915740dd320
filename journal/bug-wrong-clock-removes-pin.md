# A collector whose clock was ahead removed a live pin

- **Found by** a developer (a model), by reading.
- **Symptom.** With a clock that was ahead by more than a pin's lease, the collector deleted an expired chain under its reader.
- **Cause.** It compared the reader's wall clock with its own. A reader whose clock went back also stopped renewing.
- **Fix.** A pin now stores its lease. It expires only if the collector has also seen it unchanged for that long on a monotonic clock, or if the source's log is over a day past it. A reader renews after a step in either direction.
- **Cost.** A dead reader's pin lasts up to one more lease after a restart. A new optional field in format 4.
- **Test.** `ExpiryClockTest`. There is no script for a cluster.
