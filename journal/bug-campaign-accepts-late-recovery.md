# The fault campaign accepted a late recovery

- **Found by** a developer (a model), in the [run with seed 205](faults-seed-205.md).
- **Symptom.** A recovery took 311 s against the limit of 300 s, and the campaign reported no finding.
- **Cause.** The wait compared the time with its limit only after a poll that found a lagging tenant. A `status` call that began inside the limit and succeeded after it passed.
  The waits for `status --check` and for a `cap_breach` had the same form.
- **Fix.** `TimeLimit` measures each of these waits, and one that exceeds its limit is a finding.
- **Cost.** The duration of the last poll counts against the limit.
- **Test.** `TimeLimitTest`.
