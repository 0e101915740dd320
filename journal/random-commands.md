# Random operator commands

## Problem

The commands that change a primary were tested only in the state in which they are expected. Testers found losses by running them twice, in the wrong order, or with a store that was full or older. The fault campaign found none of that, because it varies the faults and not the commands.

## Design

One generator and one set of checks, `CommandSequence`, know only what a command prints and what clients and scans see. [The manual](../docs/development/testing.md#random-commands) lists the checks.

| target | for | against |
| --- | --- | --- |
| `PrimarySimulation` | It exists. | It calls the coordinator directly, models the applier, and has neither first promotions nor printed bounds. Not used. |
| `SimulationTest`'s model | It has real cells. | It has one direction, and no roles. Not used. |
| New models whose rows are one namespace property | The production applier, images, drain and promotion route run unchanged, at about a second per seed. | It cannot show a cell that the log lacks between two that it has. |
| Real processes, through `bin/tallow` | It runs on any release. | A round takes minutes, so many tenants share each fault. |

## What it found

| where | bug |
| --- | --- |
| simulation | [A former primary is reloaded from an older repository](bug-older-repository-reloads-former-primary.md) |
| simulation | [A command reports the primary of an older repository](bug-older-repository-reports-false-primary.md) |
| simulation | [A refused promotion takes a fenced site](bug-refused-promotion-takes-fenced-site.md) |
| simulation | Two faults of [the new promotion with a full repository](bug-full-repository-blocks-promotion-after-switchover.md); the listing of the deposed site's cuts is open |
| both | [A promoted source loses its name, and a failback just after a promotion is refused](bug-promoted-source-loses-name-to-branch.md) |
| processes | [A switchover outlasts its timeout](bug-switchover-outlasts-timeout.md), and [misleading messages](bug-command-messages-mislead.md) |
| processes | `tenant erase` waited over 150 s while the remote HBase was down. It has no timeout, and this is open. |

Of the first 2,000 seeds of the simulation, 1376 and 1523 still fail: the repository is replaced, and the source lost, within a second of a forced promotion of the source. [The remote site then stays primary](bug-older-repository-reports-false-primary.md).

## What the checks accept

- After a rollback that loses a running activation, no site is writable until the operator promotes one. Both sites look as they would after a rollback of the new primary.
- After a rollback that loses a promotion whose old primary was not fenced yet, the recovery may choose either site. The other keeps its data.
- The loss of a promotion whose bound the operator never saw.
- For 20 s after a full repository has space, no restore is checked.

## On release 0.5.0 (86d1aa0c)

Two runs on real processes, of five rounds in all, found three bugs that testers had reported.

| check | bug |
| --- | --- |
| `DryRunAgrees` | [A switchover's dry run misses obstacles](bug-switchover-dry-run-misses-obstacles.md) |
| `CommandEndsByTimeout` | [A failback ignores its timeout](bug-failback-timeout-ignored-by-switchover.md) |
| `BoundStays` | [A repeated promotion erases its bound](bug-repeated-promote-erases-loss-bound.md) |

The first run's output showed the last two, but no check failed. So the margin of a timeout was reduced and `BoundStays` added, and a run with another seed found both. None of the bugs that lose writes appeared: they need a command within a phase that lasts about a second for so small a tenant.
