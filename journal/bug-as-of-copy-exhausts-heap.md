# `repository copy --as-of` ran out of memory

- **Found by** an independent tester (a model), with a mock that synthesizes 14 days of versions.
- **Symptom.** `OutOfMemoryError` while listing a group log, which each tenant listed again.
- **Cause.** A listing kept every key that the directory had ever had until its last page.
- **Fix.** A key is settled once its last page is read. Listings are cached, up to 50,000 entries.
- **Test.** `VersionListingTest`.
