# A stale file under a new name serves moved text

- **Found by** an independent check of the fixes to stale files, which a model ran.
- **It showed** when an old handbook was unpacked into `restored/`. It served a paragraph that had since moved to a closed folder.
- **Cause.** A file with no stored document is never stale, and has no transfers of its own to follow.
- **Fix.** A new file that is an edition of another, has text that left that one, and is dated before the import which saw
  it leave, is linked to the places of that text (`tree/editions.go`). It takes their walls, level, expiry and retractions. If one still
  has the text, the file loses the grants that would add readers, until `picket lift`. `--as-of now` keeps the grants.
  The time of a move is one more digest in the root's history, so no format changes.
- **Not chosen.** Going by the file's date alone would close every draft that is published with `mv`. A time in each `Transfer` would
  last longer than the history's 30 days, but needs a new field.
- **Tests.** `stale_editions_test.go`, with the copies, drafts and moves that stay served.
- **Cost.** A copy that keeps its date (`cp -p`) of an old edition which is still in service is closed too, and so is one that an import has missed before it turns up under another name. If the time of a move is forgotten,
  or an earlier release saw it, the date of the root's newest file stands in, so a later draft that has the text may be closed.
- **Left.** The copy of a file that has moved whole is an ordinary copy. For an edition with today's date, see [the rule for old editions](../old-editions.md).
