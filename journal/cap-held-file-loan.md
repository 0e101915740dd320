# Held WALs borrow the segments' unused share

## Problem

In the campaign of seed 31, capture stalled while two WALs of 12 MB were archived. They exceeded the
15 MB for held files, and all six tenants got a `cap_breach` while 75% of the cap was unused.

## Options

| option | result |
| --- | --- |
| Charge only a WAL's uncaptured bytes | The whole file stays on disk, so a listing of HDFS could exceed the cap. |
| Copy the uncaptured tail and release the file | Needs a writable spool, whose absence caused the stall. A compressed WAL cannot be read from its middle. |
| The cleaner measures the spool | Agents can fill it after the measurement. |
| A loan whose recall the cleaner acknowledges | A cleaner pass runs every 10 minutes by default, and sealing would wait for it. |
| A loan in which each side writes its own number, then reads the other's | Chosen. Neither waits, and the cleaner's write is outside the spool. |

The loan is half of the segments' share. With all of it lent, returning agents would have no room to
seal what they capture. Offers are numbered in the ledger, so a paused agent cannot publish a withdrawn
one. Tenants now return unused quota above a quarter of the share instead of a half, or the quotas
left by one outage would prevent every later offer.

## Is a release that loses nothing a breach?

The master does not know capture's cursor, and must report within five minutes with every agent down.
So the release of a WAL that still has its marker stays a breach. Three causes of a false one are removed:

- A failed read of the marker counted as "uncaptured". It is read again before the record is written.
- A new master whose first read of the budget failed had a budget of zero. It is read again too.
- A record outlived a deletion that failed. The next pass that finds the file held or captured deletes it.

`CapIT` waited for the archive to shrink below 25% of the cap. That bound grew by the loan; its check
of the whole cap, ten times a second, is unchanged.
