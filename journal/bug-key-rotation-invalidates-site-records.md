# After a key rotation, a lost repository made Tallow back up the stale standby

- **Found by** an independent tester (a model).
- **Symptom.** A tenant had switched over, the master key was rotated, and later the repository started empty. Tallow took the source for the primary, and a complete incremental lacked 200 of 400 rows.
- **Cause.** The sites' records are tagged with a master key, and nothing tagged them again before `keys retire` dropped it. The catalog hid that until it was lost.
- **Fix.** The remote site's record counts without its tag, which exists only because the source is not trusted. `RecordTags` tags the source's record again within about 10 s of a server's getting a new key, or once the source answers.
- **Cost.** One call to the source for each switched tenant after a server's start or a new key.
- **Related.** [A silent remote HBase](bug-standby-is-backed-up-while-recovery-waits.md) had the same symptom.
- **Tests.** `SiteRecordRecoveryTest`.
