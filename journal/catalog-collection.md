# Deleting from the repository

## Problem

Expiry and compaction run beside restores, fulls and paused servers. A collector that lists, decides
and deletes can remove an object that a later commit refers to.

## Decision

- A name is deleted only after a commit condemned it. Readers pin a generation, and a name condemned
  after a pin's generation waits for that pin.
- The server names every log part itself, with the time of storing. Keeping the source's name was
  the first plan; a part that was uploaded, orphaned, collected and uploaded again would then reuse a
  condemned name. With fresh names, one number (`orphanFloor`) rejects every late commit.
- A full owns a directory, which is condemned as a whole. Sharing unchanged chunks between fulls would
  save repository space (about one encoded copy per retained weekly full) but needs reference counts
  across manifests of 300,000 chunks, and one damaged chunk would break every chain at once.
- Only a prefix of the log expires. An expired incremental in the middle of a chain frees nothing,
  because later cuts need its range; that is what makes expiry safe in any order.
- Compaction groups end at each chain's start and at the standby's watermark.

## Numbers

700 one-row incrementals leave fewer than 20 log objects (`RetentionTest`).
