# A WAL entry that exceeded an agent's heap stalled every tenant

- **Found by:** a developer (a model), as the remainder of [an earlier fix](bug-large-batches-exhaust-agent-heap.md).
- **Symptom:** Each agent in turn ran out of memory on the entry, until it got a larger heap.
- **Cause:** An entry is decoded whole, at about 200 bytes a cell and four times its size.
- **Fix:** The parser discards the cells of an entry that needs over three quarters of the heap, and parses on to its end. Capture invalidates the entry's table, and a full of that table repairs it.
- **Rejected:** Logging the entry in pieces. Its cells are sorted and deduplicated together, and a batch stores them in one frame that sealing decodes whole, so capture and sealing would both have to spill.
- **Cost:** A gap in that table. With the default heap of 2 GiB, it takes one batch with millions of cells for one region.
- **Test:** `LargeEntryTest.entryThatExceedsTheHeapIsALossOfItsTableAndTheNextOneIsRead`, which lowers the limit instead of the heap.
