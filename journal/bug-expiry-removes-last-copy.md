# Expiry removed the last copy of unreadable rows and of damaged objects, and could not free a full store

All three were found by a developer (a model), by reading the code.

| symptom | cause | fix | cost | test |
| --- | --- | --- | --- | --- |
| After a `partial` full, the suspect backups that alone had its unreadable rows expired. | Any newer chain replaced them. | While the newest chain lacks such a table, nothing expires from the last proven chain that has it. | Those backups and their log stay until a full has read the table. | `PartialFullExpiryTest` |
| Parity could not rebuild an object whose damage no scrub had found when an older full expired. | The deleted member was a second loss in its group. | The collector XORs expired members out of the parity before it deletes them, and the keeper leaves such groups to it. | One read of each expired object that shares a group with a retained one, 16 GiB in a pass. It replaces the reading of all retained members. | `ParityExpiryTest` |
| A store without space for a trash deleted nothing. | Opening a trash is a write. | After that error only, the collector reads the catalog and deletes one condemned name without a trash, and tries again. | Those deletions are not protected from a simultaneous rollback. | `FullStoreDeletionTest` |

A store that also refuses the commit which condemns an object still frees nothing more.

## Not fixed

- **A late deletion with `repository.s3.conditional-delete: false`.** An unconditional `DELETE` names only a key, which the older copy has too, and nothing recalls a request that was sent. No fix exists on such a store.
- **A fold's commit that arrives after a rollback** still loses its range, as a reported gap, although the older copy has its packs. The catalog would have to take the fold back. That was not tried.
- **The second copy is not read again** (`CopyDamageTest`). That was not tried.
