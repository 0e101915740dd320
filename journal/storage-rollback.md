# An old or empty store under running processes

A server was paused, the repository was replaced by a copy from 4 minutes earlier, and the server
resumed. Its commit 1942 landed after 1693, and that catalog stayed unreadable. With the repository
emptied instead, 40 of 41 tenants stalled: the server wrote catalogs with cached keys that were no longer stored.

## Stray commits

No check before the create helps, because the pause can follow the check.

| option | why not |
| --- | --- |
| Readers ignore a commit without a parent | The new history later reaches its version and cannot create it. |
| Whoever finds it deletes it | Two processes find it. One deletes it and commits that version; the other, paused, deletes the acknowledged commit. |
| **Whoever finds it writes a checkpoint of the valid history at its version** | Chosen. It only creates, and the floor rule already hides what lies below a checkpoint. |

A stray must not be confused with damage, where superseding would discard acknowledged commits. Nobody
builds on a stray, so linked commits after a hole are damage. The first version also took a lone commit
in an otherwise empty directory for a lost checkpoint, and the simulation then stalled for good when the
writer crashed. Trimming now keeps two commits, which separates the cases.

A checkpoint can be a stray too, and would revive a state whose objects are gone. Its writer lists again
before it trims, and deletes it. That costs one listing for each checkpoint.

Three cases still need an operator. Each is a reported stall:

- A rollback by exactly one commit, whose writer dies before its next listing, looks like one lost object.
  It [now heals](storage-late-writes.md).
- A writer deletes an object of the copy while it trims, and every process that could repair the hole dies
  first (see `log-trimming-after-rollback.md`).
- A writer dies after a commit into an emptied repository, and no other server has that tenant's key.

## Keys

Listing the keys before each write would double the calls. Instead a process reads the key again before a
log's first commit; every later commit follows one that it could decrypt. If the key is gone and the
tenant has no tombstone, the process stores the key that it had, so the parts it wrote meanwhile stay readable.

## Idle tenants

`ExpiryIT` then failed in some runs: an idle tenant never returned to the emptied repository. The server
that received its heartbeats compared them with a cached catalog, and only an owner reads that again.
The comparison now uses a state of bounded age.

## Holds

A hold stopped deletion but not compaction: in a model of seven days, 23 files became 53,785. No commit can
refer to a condemned name again, so keeping it preserved nothing. A hold now stops only expiry. It also
refused promotion, which forced an operator to release it, and so to allow expiry, during a disaster.
