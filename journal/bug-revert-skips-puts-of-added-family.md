# A revert left its range's puts in a family that the range had added

- **Found by** an independent tester (a model).
- **Symptom.** The range added a family with `NEW_VERSION_BEHAVIOR`, or created the table again with that attribute. The job was complete, but puts that had come with a column reset stayed.
- **Cause.** Under the default rules, a reset without a tombstone follows a flush and is no write. The job took the rules from the schema at `--from`, which lacked the attribute.
- **Fix.** Each reset is judged by the schema at its commit time.
- **Cost.** None.
- **Test.** `RevertSchemaChangeTest.putWithAResetIsAWriteIfTheAddedFamilyHasNewVersionBehavior`.
