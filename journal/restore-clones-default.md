# Restores use the repository by default

## Problem

Independent testers (models) showed six ways in which a restore by cloning, then the default for a recent time, differed from its cut or failed:
a bulk load, an alter and a conditional write each returned overwritten values; an older plugin let stale tombstones mask puts; a corrupt block went unnoticed; and a namespace's region limit failed the job.

## Options

| option | result |
| --- | --- |
| `restore.snapshots: false` by default | rejected: it deletes the snapshots, which cannot be taken again for past times |
| a new setting, `restore.clones`, off by default | chosen. Servers keep taking snapshots, so turning it on has an effect at once |

That avoided the faults, and fixed none. [They are now fixed](clone-extra-cells.md). The default stays off, because its condition is a differential test without any difference between a clone, a promoted copy and a restore from the repository, and the promoted copy still differs.

## Cost

A restore of a table of 1 GB or more to the last day again takes time in proportion to its bytes, and stores a second copy of them. These are earlier measurements, not new ones:
about 16 core-seconds for each GB ([restore-clones](restore-clones.md)); 165 MB/s for 14 GB beside a running full, where clones of two busy tenants took 23 s and 136 s (`docs/scale.md`).
Smaller tables, older cuts and drills already used the repository. The snapshots still cost their flushes and up to half of each table's size.
