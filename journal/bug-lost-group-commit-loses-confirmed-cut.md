# One lost commit or checkpoint of a group log lost up to 16 minutes of log

- **Found by** a developer (a model). It was a known issue.
- **Symptom.** After the writer's death, all tenants of the log stalled for 10 minutes and got a gap. The loss of the newest commit shortened their logs at once, also under a running writer.
- **Cause.** Each of those objects was the only one with its content.
- **Fix.** Every commit and checkpoint of a group log has a second object. A reader uses it if the first is corrupt or unreadable, and recreates a missing one. The writer copies a commit outside its lock and before the receipts, together with any earlier commit that lacks a copy. A checkpoint is copied before the log is trimmed.
- **Rollbacks.** A copy can arrive in an older repository. Its commit is recreated only if the pack is there too, or two later commits are.
- **Also fixed.** A fold during a brief absence of the whole directory of packs recorded a lasting gap. Without the marker `active`, a fold that misses frames, and a relocation, now fail for 10 minutes first.
- **Options.**
  - Rebuild the tails from the packs, with no further write. Idle ranges are in no pack, so every idle tenant would get a gap.
  - Copy after the receipts. That adds no age, but a killed server would leave a confirmed commit without a copy in about a fifth of the cases (computed).
  - Write the copy beside the pack. A reader could not tell it from the copy of a lost commit.
- **Cost.** Measured for 54 commits of 67 tenants and one checkpoint, on a store whose writes sleep 100 ms and other calls 20 ms. Three runs of each version ran side by side, at a load of 96. Nothing ran at full size.

  | | before | after |
  | --- | --- | --- |
  | median time to the receipts | 276 to 278 ms | 382 to 383 ms |
  | writes; deletions; all calls | 163; 54; 383 | 218; 108; 492 |
  | bytes of commits; of the checkpoint | 213 kB; 5.3 kB | 426 kB; 16.7 kB |

  Readers and standbys see a frame as early as before. Its receipt takes one more write, which adds to the age only where a tenant's next frame waits for it. The added 4 kB a commit are 0.1% of a reference pack (computed).
- **Tests.** `DamagedGroupObjectTest`, `LostObjectTest`, `RevokedFrameTest`.
