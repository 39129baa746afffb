# A move out of a folder that then goes undoes a subfolder's revocation

Mended by [the four rules](../traces.md), under which its script passed unchanged. The rest describes the importer of 0.2.0.

- **Found by** an independent check of moves above a revoked subfolder, which a model ran.
- **It showed** thus: `org/hr` moves into the open `general`, the rest of `org` is deleted that day, and a viewer revoked from `hr/payroll` reads it again.
- **Cause.** From reading: probably `org` counts as merged into `general`, so `foldersEntered` (internal/store/permissions/forward_revoked.go:90) takes `general` for a folder that was above, and its viewers for old readers.
- **Why likeness could not mend it.** Don't count a merge's host, which was there before, as another name of an old ancestor.
