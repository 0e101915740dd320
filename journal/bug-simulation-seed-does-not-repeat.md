# A simulation seed did not always repeat its run

- **Found by** a developer (a model): `SimulationTest.aSeedRepeatsItsRun` failed once, with seed 59.
- **Symptom.** Of 360 seeds of the operator scenario, run four times each, three gave different counts. Any change of the storage calls could move such a seed into the test.
- **Cause.** A trace of each random draw showed that `FullServer.poll` visited its fulls in hash order. Backup ids have a random suffix, so the order of storage calls, and so of faults, varied.
  By reading, the cache of `SliceReader` also expired by real time, so a slow host made more reads.
- **Fix.** The server visits fulls by tenant and id, and the cache uses the injected clock.
- **Cost.** One sort of the running fulls for each poll.
- **Test.** `SimulationTest.aSeedRepeatsItsRun`, unchanged. With the fix, the three seeds repeated 13 times each, and 400 seeds three times each, down to the last random number.
