# A restore to a dead source could stall other tenants' standbys

- **Found by** an auditor (a model), by reading. A developer (a model) reproduced it in a test.
- **Symptom.** While a restore of huge cells waited for the source site, a large reservation of `HeapBudget.RANGES` was not granted. Reservations are granted in order, so every later standby load would wait too.
- **Cause.** Restores to the source may hold half of the budget. A standby's range that needed more than the rest waited for them. With 2 GiB that takes a cell of about 110 MB; with 512 MiB, an ordinary backlog.
- **Fix.** No request waits for the reservations of restores to the source. One that exceeds what they leave runs once all others have ended.
- **Cost.** Such a range and those restores can together take three quarters of the heap, instead of half.
- **Test.** `RestoreFaultTest.blockedRestoreOfHugeCellsToTheSourceDelaysNoOtherReservation` and `HeapBudgetTest`.
