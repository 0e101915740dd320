# One hung ZooKeeper follower causes takeovers (open)

- **Found by** a review of Tallow's assumptions about ZooKeeper (a model), by reading. It was not run on an ensemble.
- **Symptom.** The members that use that follower lose their work for a second or two, and every process invalidates its caches. Commits are conditional, so no answer is wrong.
- **Cause.** A client leaves a server after two thirds of the session timeout, 4 s. A member is silent after 3 s.
- **Rejected, without a trial.** A longer `node.session-timeout` delays every real takeover. The shortest session that ZooKeeper grants by default, 4 s, gives 2.7 s, and the client then sleeps for up to 1 s. Reconnecting after one slow heartbeat would make a slow ensemble invalidate all caches again and again.
- **Left to try.** A second session, on another server, that writes the heartbeat while the first one's write is late.
- **Test.** `MemberHeartbeatsTest.memberOfAHungFollowerIsNotSilentBeforeItsClientReconnects`, which is expected to fail. It compares the timeouts, without an ensemble.
