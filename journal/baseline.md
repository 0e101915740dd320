# The baseline commit

Later versions are measured against the tag `baseline`, commit `e0c199d`. It is the first commit on which
the whole main job worked, including the cap with every agent down, and it precedes the speed work on
400 tenants and on restores. The first `ci` figures, from a few commits earlier, are in
[bench-first-figures.md](bench-first-figures.md).

The whole suite was not run on that commit in one go, and one test is known to fail on it:
`ArchitectureTest`, for two imports. `CapIT` passed on it; `EndToEndIT`, `ExpiryIT` and the demo passed on
its recent ancestors.
