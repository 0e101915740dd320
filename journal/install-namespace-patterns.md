# Excluding namespaces

**Problem.** An excluded namespace must hold no log, and including it later must not extend an old chain over the missing period. Agents read the patterns at different times.

| Option | Result |
| --- | --- |
| Drop entries in capture | Cheapest, but an agent with other patterns would seal a segment that silently lacks them |
| Register every namespace, and mark the excluded ones as removed | Safe, but each restore's staging namespace would leave a queue and a catalog |
| Never register an excluded namespace; exclude a registered one by a commit | Chosen |

The collector frees an unregistered namespace's slices only up to a resolved time that it read before it saw the namespace unregistered. Any later baseline holds those changes. The cost is that excluded changes pass through the capture batches.

**A failed first test.** The simulation's P4 check expected a tenant's log to start with the namespace's first write, because every simulated namespace had been captured from its creation. A namespace that is included later is like one that existed before Tallow: its earlier writes are in the baseline. For a namespace that was once excluded, the check now starts at the tenant id's time. The exact-restore and standby checks apply unchanged.

**Unquoted patterns.** Jackson reads the YAML alias `*_tmp` as the text `_tmp`, which would have excluded nothing. Aliases are refused.
