# An erased tenant's standby namespace came back

- **Found by** an independent tester (a model).
- **Symptom.** A second after `tenant erase` had deleted the remote namespace, it existed again, and stayed.
- **Cause.** By reading, since 36 erasures did not repeat it: the applier of a dropped tenant claims the namespace in order to drop it, and a claim creates a missing one. The erasure then stops that applier.
- **Fix.** Each maintenance pass drops a namespace that has an erased tenant's fence and no table. That also covers a server that pauses before its claim, or dies after it.
- **Cost.** One read of the fence per erased tenant, server and pass. The empty namespace can exist until the next pass.
- **Test.** `ErasedStandbysTest`. On a cluster, a namespace that was recreated by hand with the erased fence was dropped.
