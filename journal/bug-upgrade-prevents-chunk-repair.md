# Chunks of release 0.2.0 could not be repaired

Found by an independent tester (a model). After an upgrade, a lost pack of 0.2.0 stayed damaged, although another full had the same bytes.

**Cause.** `ObjectRepairer.findCopy` only encoded the rows again, and the encoder has changed since.

**Fix.** The repairer first looks for a stored run with the same size and checksum. A run that the current encoder does not reproduce still stays damaged if no full has an equal run.

**Cost.** A repair reads each candidate's index once more.

**Test.** `ObjectRepairerTest.runOfAnotherEncoderIsRepairedFromAnEqualRun`, in which another compression effort stands for the earlier encoder. It failed before the fix. The reproduction on a cluster was not run again.
