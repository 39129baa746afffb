# A catch-up keeps the order of a document's holds and purges

## The problem

Two scripts showed one cause. A list applied its lines by kind, and copied held versions apart from all of them.

- A purge that waited for the operator could never be applied, since the hold that the old cluster placed after it had gone in first.
- A held version that waited was copied in after a purge here. `copyHeld` guessed from the store's history, and from whether a hold was present, whose purge it had been.

## Options

| option | verdict |
| --- | --- |
| Replay each hold, release and purge in the old log's order | Old disks have only a last state, so there is no log to follow |
| Apply the hold at once, and let the listed purge pass it | A purge that passes a hold is a new way to erase held text. It would erase a version of this cluster's that the hold had covered |
| A client's purge raises the number through which nothing may be copied, past all old numbers | Receipts compare that number with the record's, and another restore may number higher |
| **One order, and a record of each purge** | Chosen |

A hold refuses a purge, and a purge drops what holds kept. So any history of one document comes down to: holds ended, a purge, new holds, kept versions.
While a purge is left in a list, the later holds and copies of all that it covered wait too. At first such a hold did nothing meanwhile, so a client's purge here could keep its versions from ever being copied in.
Those versions aren't here yet, so that is the only harm. `keys.HoldWaitsKey` now has the store refuse every purge but a list's, for as long as the hold's line is left.

Every purge in a restored cluster writes `keys.PurgedHereKey`, with the old history and revision that it repeats, or zeros. The gateway learns those from the request id, which already marks a catch-up's writes.
A copy is written on condition that this record is as it was read, so the store refuses one that a purge has overtaken. The revision makes a repeated list skip a purge that it has made.

## What the seeded test found

It has both clusters put, hold, release and purge one document, with catch-ups in between. Three faults were in no script:

1. A copied version can have a higher number than the record here. No later purge dropped it, by a client or by a list. A purge now drops all kept versions past the latest too.
2. A hold that an earlier list had placed was never released for a later purge, since only the backup's holds were looked at.
3. A purge that such a hold refused passed for done, because an earlier purge had covered the record. My first fix missed this; one seed in 400 showed it.

## An old backup, just after a hold's release

Release 0.1.2 didn't record `keep_superseded`, so a restore took any dated kept version as proof of it. The end of a hold dates them too. Only a hold keeps the latest version, which tells the two apart.
A cluster that did keep replaced versions, and had none but those of a hold released in the last ten minutes, can't be told from one that didn't. The restore names such documents.
