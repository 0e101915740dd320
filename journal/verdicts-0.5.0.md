# Verdicts on the defects that were known in release 0.5.0

Independent testers (models) listed the lettered groups, and a model compiled the numbered items from this journal. The verdicts are model-labelled. "In part" names what remains, and [Bugs](bugs.md) has each fix.

## Groups

| group | subject | verdict |
| --- | --- | --- |
| A1 | which copy may become primary | Fixed, except R10. |
| A2 | fencing and draining | Fixed, except R7, R8 and R22. |
| A3 | switched tenants, and the remote site as primary | Fixed, except R56. The warning of suspended attributes covers only a promotion of the remote site. |
| A4 | cells across terms | The three cases are fixed. Overwritten versions: [tried and failed](promoted-extra-cells.md). |
| A5 | requests end by their timeout | Fixed, except R29. |
| A6, A7 | quotas; a tenant's id | Fixed. A first promotion and a rebuilt source still give a new id. |
| A8 | the baseline after a promotion | In part: R36. |
| A9 | the dev cluster's link | Fixed for `dev up` and one cluster test. |
| B1, B2 | reloads of the better copy | Fixed. |
| B3 | one damaged object | In part: R1. |
| B4 | `verify` and repair | Fixed, except R16 to R18. |
| B5 | the second copy | The five cases are fixed. Not reached: a printed range that spans gaps, and an erased tenant's return. |
| B6, B7 | exports; replicas, versioning | Fixed. Suspended versioning has no test. |
| C1 | clones | The cases are fixed. Cloning is off by default, because the differential test fails for promoted copies. |
| C2 | standbys' snapshots | Fixed. |
| C3 | the plugin changes data | The four cases are fixed; see R13 to R15, R19 and R21. |
| C4 | the plugin stops the source | The three cases are fixed; see R90. |
| D1 to D3 | crashes; aborts of HBase; loops over tenants | Fixed. The abort was reduced to its cause, and not reproduced. |
| D4 | silent destinations | Fixed, except the hung standby NameNode (traced, no fix tried), R26, R31 and R88. |
| D5 | background work | The three cases are fixed; see R30, R34, R38 to R41 and R59. |
| D6 | needless gaps | In part: R52, R53, R55, and a lead of milliseconds. |
| D7 | names and stray files | In part: the spool's `control/` and `key-holders/`. |
| D8 | a wide row's revert; one hung promotion | Not reached. |
| D9 | NameNode queues, safe mode, a ZooKeeper follower | The first two are fixed. The follower is not reached. |
| E1, E2 | erasure; leaks | The cases are fixed; see R45 to R51. |
| E3, E4 | reports | Fixed, except the source's refusal to disable a table just after a promotion. |
| E5 | the manual's contradictions | Fixed. |

## Numbered items

| verdict | items |
| --- | --- |
| fixed | R2 (a hidden group log), R3 (a paused writer), R4 and R5 (rolled-back roles), R6 (a deposed primary's log), R9 and R11 (clones), R12 (covered tombstones), R23 (the master's backlog), R25 (a slow agent), R32 (pings of DataNodes), R33 (a full's commits), R37 (`default` rejoins), R40 (a lost table directory), R54 (a gap's start), R57 (the remote spool's zone), R58 and R64 (sync points that go back), R74 (a complete campaign, which had two findings) |
| given up on an argument in the journal; no code was tried | R13 (a put that expires before its sweep), R17 (an unconditional deletion that is under way) |
| tried and failed | R35 (4,000 tenants), R62 (the speed goals) |

| in part | what remains |
| --- | --- |
| R1 | A folded segment has one copy. |
| R7 | A site that no route reaches stays writable. |
| R8 | Row processors are fenced. A renamed WAL directory and removed permissions were not reached. |
| R10 | A new bad block of a large table shows only after the promotion. |
| R14 | Two cases of discard markers. The raw import is refuted. |
| R16, R18 | Copied rows have no digest, and the second copy is never read again. |
| R19, R21 | The last millisecond of a power loss; DDL just before the plugin's removal. |
| R24, R28 | A burst of DDL and a slow `preparing` have fixes of their probable causes, and no run at scale. |
| R26, R27 | A hung pack delays its own tenants; a wholly unreadable group log takes ten minutes. |
| R29 | A site that is lost in the last request needs an operator. An automatic activation was tried, and gave two primaries. |
| R36 | One server reads a promoted tenant's baseline. |
| R38 | An unreadable table blocks scheduled fulls. |
| R43, R47 | A crash inside an erasure, and the trash's result. |
| R53 | A crash of all DataNodes [looks like a power loss](bug-crash-looks-like-power-loss.md). |
| R56 | Commands are refused at the remote site, and its spool is in no status. |
| R60 | A webhook that is first set while all agents are down. |
| R63 | Those faults [gave a wrong standby](audit-remote-faults-and-shards.md) at a small size, which is fixed. The large run's cause is not proven. |
| R75, R83, R85 | Not every earlier script has been rerun, and not every open bug has an expected failure. |
| R90 | The fence's and the roles' monitors have no deadline of their own. |
| R91 | A compaction, or several paused agents, can exceed a cap briefly. |

Not reached:

- Losses and wrong answers: R15 (cuts during alters, equal keys), R20 (the master's clock), R22 (writes before a baseline), R86 (rollbacks within seconds), R87 (held batches).
- Stalls: R30 (a host's return), R31 (a hung NameNode), R34 (a very large step), R39 (a missing store file), R41 (a very small cap), R42 (backdated puts), R44 (replicated bulk loads), R88 (a silent remote host), R89 (a stuck procedure).
- Leaks: R45 (another source's agent), R46 (history and grants), R48 (deleted cells in fulls), R49 and R50 (plaintext), R51 (the remote plugin's records).
- Other promises: R52 and R55 ([needless gaps](bug-remaining-needless-gaps.md)), R59 (a standby waits for backfill), R61 (a clone's reported path), R92 (documented steps that nobody ran).
- Unexplained events: R65 to R73.
- Weak or missing checks: R76 to R82. R84 records two refusals of CI, and needs no action.
