# Restores and fulls of large cells exhausted a server's heap

- **Found by:** an independent tester (a model), once. A developer (a model) reproduced it.
- **Symptom:** A server with 2 GiB exited during two standby backlogs, two fulls and four restores of tables with eight families and cells of 9 MB. Three runs with one or four families passed.
- **Cause:** Only standbys reserved from `HeapBudget`. A restored range holds several blocks of its input, and buffers of the largest cell for each family's HFile.
- **Fix:** A range with a block of over 4 MiB reserves from the standbys' budget, and the restores to one site take at most half of it. A full's merges of such a log share an eighth of the heap.
- **Cost:** With 2 GiB and cells of 9 MB, a server restores one to four ranges and merges two chunks at once. Every restore reads each chunk's index once more. One range must still fit in the heap.
- **Test:** `RestoreFaultTest.onlyARangeWithHugeCellsWaitsForTheServersHeapBudget`. No test isolates the budget of fulls.
- **The script:** passed once after the fix.
