# Overlapping repairs deleted a parity group

- **Found by** an independent tester (a model), on a cluster.
- **Symptom.** After two overlapping repairs of one object, its group was gone for good, and the next loss was permanent.
- **Cause.** The slower repair rewrote the intact object without its unused runs, and deleted its groups. The keeper planned only when the catalog's fulls changed, and a damage and its repair cancel each other there. For the same reason, parity that was lost, or omitted for an unavailable member, was never replaced. An unavailable list of members counted as junk, and was deleted.
- **Fix.** A repair leaves an intact object, and a group that has recorded the repaired content. The keeper remembers what its last plan left. It plans again when the parity directory differs, or when an omitted object is readable. A group whose members are unknown stays until other groups cover every object. Damaged parity is rewritten in place, so an unavailable member deletes nothing.
- **Cost.** One listing for each maintenance pass and tenant with a large full.
- **Tests.** `ObjectRepairerTest.repairThatAnotherHasOvertakenKeepsTheObjectAndItsParity`, `ParityTest.parityThatIsLost*`, `ParityTest.objectThatWasAbsent*`.
