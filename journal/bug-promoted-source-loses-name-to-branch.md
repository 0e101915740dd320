# A source that was promoted during a rejoin lost its name to the promoted copy's id

- **Found by:** the [random commands](random-commands.md).
- **Symptom:** The remote HBase was lost just after a rejoin had begun. `promote --to source` started its term, and then failed with "has no standby at the source". The source kept the branch's fence.
- **Cause:** A branch ended only once both sites answered, and an active branch had the name unless the remote site was primary.
- **Fix:** An id that has taken over from a branch keeps the name. The branch also ends once the source is the active primary, and the promotion is reported only then. A rejoin that came before the branch's first commit creates it, instead of taking the remote site for the one to rejoin.
- **Test:** `InterruptedHandoverTest`. The rejoin's race has none.
