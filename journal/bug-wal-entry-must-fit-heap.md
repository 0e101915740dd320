# A WAL entry must fit an agent's heap (open)

- **Found by:** a developer (a model), as the remainder of [an earlier fix](bug-large-batches-exhaust-agent-heap.md).
- **Symptom:** By reading, an agent runs out of memory on an entry that exceeds its heap, until it gets a larger one. [Sizing](../docs/sizing.md) has the formula.
- **Cause:** An entry is decoded whole, at about 200 bytes a cell and four times its size.
- **Fix:** Not attempted. Capture would have to encode an entry in pieces, and still commit it atomically.
- **Test:** None. The failure is an `OutOfMemoryError`, which could hit any test that shares the JVM. It needs an agent with its own heap size, and so another cluster, for which CI has no time left.
