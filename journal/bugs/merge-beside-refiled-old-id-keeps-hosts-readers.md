# A merge beside a row that refiled the old id kept the host's readers

- **Found by:** An independent check of the fixes to feeds' moves, which a model ran.
- **It showed:** One import gave a claim counsel's advice, filed it under legal, and merged it into an open summary. The summary stayed open.
- **Cause.** The readers were compared once, before any row was written.
- **Fix.** They are compared after the import's changes of folders, and before any text is put. If the host gains text that is stored at the old id,
  they are compared before the rows too. Text that both ids gain in one import counts as the old id's.
  A new id is compared too if the import refiles its old id, or merges another into that.
- **Test.** `TestAMergeIsComparedWithTheRowsAndTheTextThatComeWithIt`.
- **Cost.** The import's own grants come later and don't count, so filing the old id in a folder that is new closes the host. A footer that both ids
  gain is taken for merged text, unless five other documents have all that they share. `picket lift` lists both.
