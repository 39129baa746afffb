# If a withheld folder is emptied into a small open one, that one's own files are hidden until `picket lift`

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of moves out of revoked folders, which a model ran.
- **It showed** when payroll, which has one revoked viewer, moved into general and was withheld. After that import its files went into general/news, whose parent was then withheld.
  The import lists it. 0.1.2 serves the file of news, and those of payroll too.
- **Cause.** Only `withholdIfRevoked` spares a copy's `host`. `carryParent` passes the withheld parent to the paired folder through `carryWaiting`.
- **Why likeness could not mend it.** Leave a host's parent alone in `carryParent`. The folder that is left is cut off, so each arrival would be withheld by itself.
