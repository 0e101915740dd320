# A bulk load took the link from a tenant of higher priority

- **Found by:** an independent tester (a model).
- **Symptom:** After a minute, that tenant shipped one segment a minute.
- **Cause:** Only a finished segment counted as progress, so the load was starved while it was sent.
- **Fix:** For a segment of over 15 s of the link, sent bytes count as progress at ten times their link time. A starved load thus gets a tenth of the link. Counting any byte as progress would have left it one slice a minute.
- **Cost:** A large load behind higher priorities takes longer.
- **Test:** `CatchUpOrderTest.bulkLoadThatIsBeingSentDoesNotOutrankAHigherPriority`.
- **The tester's script:** passes.
