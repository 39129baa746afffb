# An emptied imported file keeps a rehired user out

- **Found by** an independent check of imported files that are cut to their headers, which a model ran.
- **It showed** when `temps.csv` was imported with three rows, and then synced with none beside `staff.csv`. A user was revoked by hand, was
  absent from `staff.csv` for two nights, and came back. The pin held. With another name for the empty file, it ended.
- **Cause.** `latestEnds` (internal/ingest/rules/tail_imports.go) takes the empty file for a cut. Its end goes into `Lost`, so for
  `age.Memory` no sync ends a pin, even on another file's row. It is the cost of keeping the pins of a file that is cut to its header.
- **Tried.** Forgetting an emptied file's end unless that night's sync lacked a pinned row. The script passed, and so did the test of a file that is cut to its header.
  But it lifted a revocation in `TestARowThatMovedToAFileThatIsCutToItsHeaderKeepsItsPin`, so it was taken out.
- **Why no fix is possible.** In that test, the user's row moves to `temps.csv` for two nights, while that file is cut to its header, and then moves back.
  The source never agreed to the revocation, so promise 9 says that it stays. Picket gets the same files as in the script, where the user left and was rehired.
  It must treat both alike, and so it closes.
- **Open,** on the closed side. The load lists the row, and `picket lift` applies it. One `sync --complete` ends the doubt.
