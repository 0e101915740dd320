# Rare failures of the simulation with replaced stores

Every change in the number of storage calls gives each seed of `promisesHoldWhenCopiesReplaceTheStores` another run, so a rare failure can reach
the usual 250 seeds at any time. At 7f9f1ddb, 2 of the seeds 0 to 1,249 failed. A third kind was known from an earlier build.
None was a wrong restore or an unreported loss.

| case | what happened | the check now |
| --- | --- | --- |
| seed 384 | A copy from just before a pack replaced the repository. The late commit was valid in it, and the writer died before it could store the pack again. The fold recorded a `corruption` gap, as for any missing pack. `BoundedRetention` accepted only `repository_loss` after a swap. | Unchanged: this was [a bug](bug-takeover-confirms-frame-without-pack.md). An exemption for that gap was [withdrawn in review](review-checks-format-6.md#the-simulation-with-replaced-stores). |
| seed 942 | The repository went back, and capture really lost the log that followed. [Both ranges are then a `capture_loss`](bug-older-spool-reports-repository-loss.md), as after a rollback of the source, so the standby kept its newer copy. The simulated operator released it only after both swaps. | It also releases if the scenario loses WALs and the log has a capture loss at the copy's time. Expired or missing log still gets no release. |
| an earlier id | The standby keeps the copy of an id that the repository lacks until `tallow release`, as the runbook says. The simulated operator did not know that message. | It releases after both swaps, or if the copy's namespace was really dropped. `EarlierCopyScenarioTest` fails without that. |

The checks draw no random number, so they change no run that passed.

## What was not changed in the product

- **The release of seed 942** could be spared by trusting the source's released time. An older spool can release the same range, though, and a
  wrong guess deletes the only copy of those writes.
