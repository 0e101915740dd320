# The plugin's linkage check omitted private fields

- **Found by:** a reviewer (a model), by reading.
- **Symptom:** On an HBase release that renames such a field, the plugin would start, and then fail in a flush, a compaction or a bulk load.
- **Cause:** `PluginLinkage` resolves the references in class files, and reflection leaves none.
- **Fix:** The fields are the constants of `PrivateField`, and the check resolves each constant that a coprocessor refers to.
- **Cost:** None. The fields' types are not checked.
- **Test:** `HookSafetyTest.missingSymbolDeactivatesThePlugin` with the name of such a field, which failed before.
