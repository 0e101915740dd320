# A promoted copy had neither name of a renamed table

- **Found by:** an independent tester (a model).
- **Symptom:** A table was cloned and dropped. A promotion before the clone's table full reported a sync point before the drop, but had no table.
- **Cause:** The standby applied the drop while the clone held the sync point.
- **Fix:** While a table is stale, a drop, truncation or family removal makes its table stale too. Loads begin once no table is invalid. A promotion enables stale tables.
- **Cost:** Such a table gets no log until the table full ends, and is then loaded again.
- **Test:** `StaleTableIT.promotionKeepsTheRemovedOriginOfAStaleClone`.
- **The tester's script:** passes.
