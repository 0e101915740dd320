# A scrub took two short outages of an object for damage

- **Found by** a developer (a model), by reading, and reproduced in a test.
- **Symptom.** An intact full failed after its object had been unreadable twice, for minutes and weeks apart.
- **Cause.** A server measured the hour from its first failure, and only its own successful step reset that. Its pauses counted, and so did the time in which another server owned the tenant and read the object.
- **Fix.** The time between two failures counts for at most six minutes, and a change of the scrub's stored position starts a new count.
- **Cost.** With a maintenance interval of over six minutes, damage needs 11 attempts instead of 10.
- **Test.** `ChunkSharingTest.shortOutagesOfAnObjectAreNoDamage`.
