# A token from a promotion restores old data after the failback (open)

- **Found by:** an independent tester (a model).
- **Symptom:** A tenant's token is created while the tenant is promoted. After the failback, its `latest` restore lacks all later writes, without a warning. The job does report its old cut.
- **Cause:** `TokenCommand.resolveTenant` binds the promoted copy's id, and `Branches.requireUndivergedCut` does not refuse a finished promotion.
- **Fix and test:** None yet.
