# Concurrent folds of compressible frames exhausted a server's heap at every start

- **Found by** an independent tester (a model), with 20 tenants whose records compress 25-fold, and a restart.
- **Symptom.** `OutOfMemoryError` within 20 s of each start, because a sealed log makes all its tails due at once.
- **Cause.** A fold was charged its frames' stored size. Its merge holds up to 100 MiB of raw blocks, whatever that size is, so the budget admitted all 16 threads.
- **Fix.** A merge also reserves the raw size of its open blocks in `HeapBudget.MERGES`, three sixteenths of the heap. The raw size is known only once the frames are read, so the budget of stored bytes stays for that part. Compaction already divides a raw budget among its threads.
- **Cost.** With a heap of 2 GiB, three merges of the largest size run at once, and others over 1 MiB wait in order. Not measured.
- **Test.** `FoldHeapTest`.
