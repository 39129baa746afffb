# An emptied imported file keeps a rehired user out

- **Found by** an independent check of imported files that are cut to their headers, which a model ran.
- **It showed** when `temps.csv` was imported with three rows, and then synced with none beside `staff.csv`. A user was revoked by hand, was
  absent from `staff.csv` for two nights, and came back. The pin held. With another name for the empty file, it ended.
- **Cause.** `latestEnds` (internal/admin/importer/rules/tail_imports.go) takes the empty file for a cut. Its end goes into `Lost`, so for
  `age.Memory` no sync ends a pin, even on another file's row. It is the cost of keeping the pins of a file that is cut to its header.
- **Open.** An emptied file might keep only the pins of rows that the other files never had. That was considered, but not written:
  `MayBeCut` judges a whole sync, and a note has only an import's ends and a sample, so it can't tell which file had a row.
  A wrong guess would lift a revocation, while the bug errs on the closed side.
