# A slow peer kept the agents on a server without the repository

- **Found by:** an independent tester (a model). A regression of 0dc4df92.
- **Symptom:** Of two servers, B lost the repository, and A paused once shortly before B left the group. The recovery points of half of the tenants stayed stopped although A was healthy again, and `status` listed no problem.
- **Cause:** `getMembers` omits slow members. B counts itself after it has left, so it saw only itself, and `RepositoryMonitor` refuses no agents on a sole server. A had no peer to compare itself with, so `SlowdownDetector` never ended its slowdown.
- **The same mistake elsewhere:** `WriteProbe` wrote nothing while one of two servers was slow, so a server that could not write went undetected. The other callers of `getMembers`, in agents too, divide work or rates, or already add the slow members.
- **Fix:** Both callers ask `Ownership.hasOtherMember`, which counts slow members. A slowdown ends after 10 s without peers. It does not end at once, because a short silence of the peers would then return the work to a slow member.
- **Cost:** A member that is still slow when a peer returns after over 10 s has work until it is detected again. A server without the repository also refuses agents beside a slow server that has died, until that one's ZooKeeper session ends.
- **Test:** `RepositoryMonitorTest`, `WriteProbeTest.slowMemberAndItsOnlyPeerBothWrite` and `SlowdownDetectorTest.slowdownEndsAfterTenSecondsWithoutPeers`.
- **On a cluster:** The original reproduction, with a pause of 8 s because a server is slow only below 0.2 of the others' speed, stops three of six tenants without the fix. With it, all are current again 35 s after B has lost the repository.
