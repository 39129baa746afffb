# If a folder that a person has placed is emptied into a small open one, that one's own files are hidden until `picket lift`

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of moves out of revoked folders, which a model ran.
- **It showed** when payroll was given the parent vault by hand, and its three files then moved into general/news, which had one. The readers of news lost that one.
  The import lists it. 0.1.2 serves it, and the files of payroll too.
- **Cause.** `carryPlacement` withholds the paired folder's parent over a guessed link, even if that folder is the copy's `host`.
- **Why likeness could not mend it.** Leave a host's parent alone and withhold each arrival, or name this exception in docs/permissions.md.
