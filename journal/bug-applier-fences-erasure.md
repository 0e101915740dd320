# An erasure failed while the applier dropped the same standby

- **Found by:** a developer (a model), in one run of [another bug's script](bug-verify-pin-blocks-erase.md) on a loaded machine.
- **Symptom:** Seconds after a namespace's drop, `tenant erase` exited with 1: "applier session ... is fenced off namespace acme".
- **Cause:** Inferred: the erasure and the applier each claim the standby to drop it, and the later claim fences the earlier.
- **Fix:** A fenced erasure claims again, up to five times, and continues if the namespace is gone. There is no cost.
- **Test:** `StandbyErasureTest`.
