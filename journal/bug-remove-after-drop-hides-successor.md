# A removal after a drop hid the next namespace of that name

- **Found by:** an independent tester (a model).
- **Symptom:** The new tenant had no baseline and was not listed, and `status --check` passed.
- **Cause:** The queue's mode was reset at the drop, not at the next registration.
- **Fix:** The commit that registers a successor also makes the queue active, unless [a pause keeps the drop unsent](bug-new-namespace-ends-pause.md). Refusing the command would have broken scripts that drop, remove and erase. A tenant that has already inherited the mode needs `tenant resume`.
- **Cost:** None.
- **Test:** `CappedSpoolTest.recreatedNamespaceInheritsOnlyAPauseThatKeepsTheDropUnsent`.
- **The tester's script:** passes.
