# A lift by name gives unfiled text to another document's folder

Open.

- **Found by** a follow-up of known gaps, which a model ran. See [lifting a merge's host](lift-of-merged-host-placed-by-hand-gives-other-folder.md).
- **It showed** when a feed merged legal's document and a private one in no folder under a new id. `picket lift doc:NAME` let legal read both.
  A merge under the private one's own id doesn't show it.
- **Cause.** Only legal's folder is listed for the new id, and a lift by name is refused only for two folders.
- **Why it stays.** No fix has been tried since the script was written.
