# Tests before release 0.5.0

All ran on a shared machine with 32 cores, at a load average of 230 to 570. [The copy, the history and the export](audit-operator-features.md) and [format 5's repository](released-fixture.md#format-5) have their own entries.

## Earlier reproductions

Audits of earlier releases left 145 scripts that each reproduce one bug on a cluster of its own. Each should run once after the redesigns of the log, the switchover and the fulls.
One took 3 to 9 minutes, and there was CPU time for two clusters, which the tests below also needed. **Only 7 ran, and 6 gave a verdict.** They ran on commit 6d3a7952, which precedes restores by cloning, worst bug first.

| hazard | result |
| --- | --- |
| A planned promotion loses acknowledged writes | passed |
| The standby's writes replicate back to the source | passed |
| The MOB cleaner deletes a standby's values after a split | passed |
| A server of another cluster joins the repository | passed |
| A table full waits for another tenant's baseline | passed |
| A pending full starves a re-baseline | passed |
| A backup is complete although a RegionServer has no WAL | No verdict: the script waits for two timeouts, and was stopped after 9 minutes. The tenant needed a re-baseline, `status` named the cause, and the incremental had not completed. `UnloggedChangeIT.serverWithoutAWalHoldsItsTenants` tests it. |

| not run | what stands in for it |
| --- | --- |
| A table that HBase cannot create stalls its tenant | `StuckProcedureCase` |
| Old catalogs exhaust a server's heap | [The measurement of 400 days](live-log-catalog-memory.md#400-days-on-one-server) |
| The other 136: lost commits, holds, rollbacks of a site or a store, promotions and failbacks, damaged fulls, reverts, bulk loads, heap limits, keys and tokens | Only the suite. Whether it still has a test of each after the redesigns was not checked. |

The riskiest of those are the ones about holds and expiry after lost commits, and about promotions and failbacks after a rollback, because their code was replaced.

## Upgrade from 0.4.0

`RollingUpgradeTrial` had a backlog, but no hold and no promoted tenant. Release 0.4.0 now also holds one tenant, and promotes another, which takes writes and a full at the remote site.
After the upgrade that tenant rejoins under load and switches over. The held standby must not move until its release.

| run | result |
| --- | --- |
| commit 2f842f2c | The upgrade, the failback, the hold, and all cuts of the five other tenants passed. The test then restored a cut of the promoted copy by name, which is refused as the manual says. That was the test's error; it now gives the id. |
| commit 42776a19 | Every restore and standby, the full that 0.4.0 took of the promoted copy, `check` and `verify --deep` passed. **The last assertion, that no loss is reported, failed.** The machine ran out of threads for a while, without a visible effect. |
| commit 14e85756 | Passed, with the replaced assertion below. |

The promoted tenant had two `capture_loss` events, one for each remote RegionServer that "ran without the plugin". Their gaps reach from the first server's upgrade to the last RegionServer's restart, and `status` showed the tenant as stalled meanwhile.
Those times really have no log: the plugin of 0.4.0 captures nothing at the remote site, so they were not restorable under 0.4.0 either. No other tenant had such an event.

The product is unchanged, because the report is true; the changelog now announces it. Its cost is an alert for each remote RegionServer.
The assertion was older than the trial's promoted tenant. Its replacement, which a second person checked, accepts only that tenant's gaps with that cause, ending before the plugin's upgrade does.

## The README's commands

| from | command | result |
| --- | --- | --- |
| a fresh clone of 3f13d9f6 | `bin/tallow demo` | passed in 506 s, with its build |
| the same | the six commands to try it | all exit with 0 |
| its two archives, unpacked outside the checkout, which was then deleted | `tallow demo` | passed in 511 s |

The demo was not repeated on the final code: the machine ran out of threads, and the suite needed it.
