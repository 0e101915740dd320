# Large batches of small cells exhausted the agent's heap

- **Found by:** an independent tester (a model).
- **Symptom:** After an outage, 20 WALs with one entry of 800,000 cells each made an agent with 2 GiB run out of memory, also after a restart.
- **Cause:** All streams were read at once, and the byte limits applied only between entries.
- **Fix:** The parser asks for admission once an entry's cells take 4 MiB. `LargeEntryBudget` admits one such read for each 2 GiB of heap, while the encoded results of all passes take less than an eighth of the heap. A refused read ends before the entry. Reads also count decoded bytes, and the entries that a compressed WAL's reader skips are not kept.
- **Cost:** Large entries are decoded one at a time, and a refusal makes the reader of a compressed WAL parse its file again. One entry is still held whole, at about 200 bytes a cell.
- **Test:** `LargeEntryTest` and `LargeEntryBudgetTest`, which test the admission and not the heap.
- **The tester's script:** passes (one run).
