# Between the servers' and the agents' upgrade, a promotion never fenced the source

- **Found by** an independent tester (a model), in the first upgrade from 0.5.0 on a running cluster.
- **Symptom.** With new servers and agents of 0.5.0, `standby promote` left both sites writable until the agents were upgraded, and a switchover stopped writes until its timeout. `status` said `healthy`.
- **Cause.** Servers marked every response as format 6, which those agents refuse. Their polls still arrived, so no server took the source for silent and fenced it through HDFS.
- **Fix.** The responses about fences, drains and barriers have not changed since format 5, and keep that version. Fulls, backfill and placement still wait for the agents' upgrade.
- **Remainder.** Agents of 0.4.0 or earlier cannot read format 5 either. The changelog says to change no primary before they are upgraded.
- **Test.** `LinkTransportTest.agentOfFormat5CanRead…`.
