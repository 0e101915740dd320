# Trimming a commit log across a rollback

Without the simulated operator's second swap, 4 of 600 swap seeds ended with a corrupt log. A trace of
creates and deletes showed a writer that resumed its trimming after the swap, and deleted the older
copy's commits and then its checkpoint. A pause before the first deletion was worse: it could delete the
whole log, which then read as empty. An object's two redundant copies do not help: one delete removes both.

## Limiting the deletions

| option | result |
| --- | --- |
| A listing before each deletion | One more call for each commit. |
| **A listing after 250 ms without one** | A paused writer deletes one object. Not enough alone: one failing seed paused for 136 ms. |
| **Even commits, odd commits, checkpoints, and a listing after each batch** | Needs no clock, and one of the copy's last two commits survives. Three listings for each checkpoint, which follows about 16 small commits. |

## Repairing the hole

| option | result |
| --- | --- |
| Continue from the state before the hole | Discards acknowledged commits. |
| Each commit repeats its parent, and two checkpoints stay | Survives crashes, but doubles the bytes and lengthens every listing. |
| **A checkpoint from memory** | Each process keeps the commits since the newest checkpoint. If a stored commit after the hole has the id of one of them, its state is known exactly. |

A matching parent id is not enough: a stray commit has one too, and would revive a state whose objects are gone.

## A second cause

A run of 2,000 seeds found two in which one process failed for good on an intact log. Between its create
and its confirming listing, the store went back and another writer created the same version. The process
cached its own state under the other commit's fingerprint. It now reads its commit again if the two calls
took over 250 ms, and replays without the cache before it reports damage.

A wrong guess: forgetting the unconfirmed version once a commit is confirmed. An earlier create of that
version, with an unknown outcome, can still arrive after a rollback, and only its writer can supersede it.

## Result

None of 2,000 swap seeds ends with a corrupt log, with repairs by the checker's own readers disabled.
The simulated processes made 10 repairs. These cases remain, and the simulation exempts none:

- Every process that applied a commit after the hole dies before it repairs. The log is reported corrupt.
- The late deletion removes the copy's last commit. Nobody can tell that from a copy that is one commit
  older, so the log continues from there.
- A rollback and another writer's commit both fall within the 250 ms, and the first writer commits twice
  more before anyone reads. The log is reported corrupt.
